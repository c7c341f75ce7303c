// Atomics execute sequentially consistently. Their memory orders affect only happens-before.

#include "runtime/host/model/atomic_cells.h"
#include "runtime/host/model/primitive.h"

namespace heddle::runtime {
namespace {

Word compute_new_value(OperationKind kind, Word old_value, Word value) {
  switch (kind) {
    case OperationKind::kAtomicAdd:
      return old_value + value;
    case OperationKind::kAtomicSubtract:
      return old_value - value;
    case OperationKind::kAtomicAnd:
      return old_value & value;
    case OperationKind::kAtomicOr:
      return old_value | value;
    case OperationKind::kAtomicXor:
      return old_value ^ value;
    case OperationKind::kAtomicNand:
      return ~(old_value & value);
    default:
      return value;
  }
}

// `cells` is a range of SyncObject pointers.
void read_cells(const Operation& operation, const auto& cells, int order) {
  HappensBefore& happens_before = operation.sync.happens_before;
  for (const SyncObject* cell : cells) {
    happens_before.apply_atomic_read(operation.thread, cell->clock, order);
    if (cell->fenced_write != 0) happens_before.add_reader(cell->fenced_write, operation.thread);
  }
}

void write_cells(Operation& operation, const auto& cells, bool is_read_modify_write) {
  HappensBefore& happens_before = operation.sync.happens_before;
  UndoLog& undo_log = operation.sync.undo_log;
  VectorClock& clock = cells[0]->clock;
  const auto other_cells = std::span(cells).subspan(1);
  if (is_read_modify_write) {
    for (const SyncObject* cell : other_cells) happens_before.merge_clock(clock, cell->clock);
  }
  operation.fenced_write = happens_before.apply_atomic_write(
      operation.thread, clock, operation.request.header.order, is_read_modify_write);
  for (SyncObject* cell : other_cells) undo_log.modify(cell->clock) = clock;
  for (SyncObject* cell : cells) {
    if (cell->fenced_write == 0 && operation.fenced_write == 0) continue;
    undo_log.modify(cell->fenced_write) = happens_before.link_fenced_write(
        cell->fenced_write, operation.thread, operation.fenced_write, is_read_modify_write);
  }
}

Word execute_on_cells(Operation& operation, const auto& cells) {
  const RequestHeader& header = operation.request.header;
  const Word old_value = operation.state;
  if (header.operation == OperationKind::kAtomicCompareExchange &&
      old_value != operation.request.operand) {
    read_cells(operation, cells, header.failure_order);
    return old_value;
  }
  if ((header.atomic_flags & kWeakExchangeFlag) != 0 &&
      operation.sync.deviations.offer(ChoiceKind::kSpuriousEvent)) {
    read_cells(operation, cells, header.failure_order);
    return header.size < sizeof(Word) ? old_value | kSpuriousFailureBit : old_value;
  }
  const bool is_read = header.operation != OperationKind::kAtomicStore;
  if (is_read) read_cells(operation, cells, header.order);
  if (header.operation != OperationKind::kAtomicLoad) {
    const Word value_mask = ~Word{0} >> (8 * (sizeof(Word) - header.size));
    operation.state =
        compute_new_value(header.operation, old_value, operation.request.value) & value_mask;
    operation.access_kind = AccessKind::kAtomicWrite;
    write_cells(operation, cells, is_read);
  }
  return is_read ? old_value : 0;
}

Word execute_atomic(Operation& operation) {
  const Request& request = operation.request;
  const AtomicCell& cell = operation.object.cell;
  if (cell.size == request.header.size && cell.max_access_size >= cell.size) [[likely]] {
    return execute_on_cells(operation, std::array{&operation.object});
  }
  CellBuffer buffer;
  const AddressRange range{request.object, request.object + request.header.size};
  return execute_on_cells(operation, list_atomic_cells(operation.sync, range, buffer));
}

}  // namespace

const Primitive kAtomicPrimitive{execute_atomic};

}  // namespace heddle::runtime
