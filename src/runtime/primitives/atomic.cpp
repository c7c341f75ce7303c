// Atomics execute sequentially consistently. Their memory orders affect only happens-before.

#include "runtime/primitives/primitive.h"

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

Word execute_atomic(Operation& operation) {
  const RequestHeader& header = operation.request.header;
  HappensBefore& happens_before = operation.sync.happens_before;
  VectorClock& clock = operation.object.clock;
  const Word old_value = operation.state;
  if (header.operation == OperationKind::kAtomicCompareExchange &&
      old_value != operation.request.operand) {
    happens_before.apply_atomic_read(operation.thread, clock, header.failure_order);
    return old_value;
  }
  const bool is_read = header.operation != OperationKind::kAtomicStore;
  if (is_read) happens_before.apply_atomic_read(operation.thread, clock, header.order);
  if (header.operation != OperationKind::kAtomicLoad) {
    const Word value_mask = ~Word{0} >> (8 * (sizeof(Word) - header.size));
    operation.state =
        compute_new_value(header.operation, old_value, operation.request.value) & value_mask;
    operation.access_kind = AccessKind::kAtomicWrite;
    operation.access_time =
        happens_before.apply_atomic_write(operation.thread, clock, header.order, is_read);
  }
  return is_read ? old_value : 0;
}

}  // namespace

const Primitive kAtomicPrimitive{execute_atomic};

}  // namespace heddle::runtime
