#include "runtime/host/model/atomic.h"

#include "runtime/abi/atomic_update.h"
#include "runtime/host/model/atomic_cells.h"
#include "runtime/host/model/memory_deviations.h"
#include "runtime/host/model/mixed_size_history.h"

namespace heddle::runtime {
namespace {

// `source` is a Store or a SyncObject.
void acquire_source(const Operation& operation, const auto& source, int order) {
  HappensBefore& happens_before = operation.sync.happens_before;
  happens_before.apply_atomic_read(operation.thread, source.clock, order);
  if (source.fenced_write != 0) happens_before.add_reader(source.fenced_write, operation.thread);
}

// `cells` is a range of SyncObject pointers.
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

void set_newest_store(UndoLog& undo_log, const auto& cells, Store* store) {
  for (SyncObject* cell : cells) undo_log.modify(cell->history.newest) = store;
}

// Returns the newest store of the operation's object, or null. The history ends at a plain write.
Store* find_newest_store(const Operation& operation, const auto& cells,
                         const AtomicOperands& operands) {
  SyncState& sync = operation.sync;
  const uint64_t address = operation.request.object;
  const uint64_t range_key = StoreHistory::make_range_key(address, operands.size);
  Store* newest = operation.object.history.newest;
  const auto has_range = [&](const SyncObject* cell) {
    return cell->history.range_key == range_key;
  };
  if (std::ranges::all_of(cells, has_range)) [[likely]] {
    if (newest == nullptr || newest->value.get_word() == operands.current.get_word()) return newest;
    newest = nullptr;
  } else {
    newest = operands.current.large_bytes == nullptr
                 ? merge_cell_histories(sync, cells, address, operands.current.get_word())
                 : nullptr;
    for (SyncObject* cell : cells) sync.undo_log.modify(cell->history.range_key) = range_key;
  }
  set_newest_store(sync.undo_log, cells, newest);
  return newest;
}

// Returns the operation's store, without its clock. Call it before the write advances the time.
Store* create_store(const Operation& operation, Store& older, const AtomicValue& value) {
  SyncState& sync = operation.sync;
  const RequestHeader& header = operation.request.header;
  Store* store = sync.undo_log.allocate<Store>();
  *store = {.value = value,
            .older = &older,
            .sequence_head =
                header.operation == OperationKind::kAtomicStore ? store : older.sequence_head,
            .thread = operation.thread,
            .time = sync.happens_before.get_time(operation.thread),
            .step = sync.deviations.get_step()};
  sync.visibility.record_write(*store, header.order);
  return store;
}

[[gnu::noinline]] Store* create_initial_store(SyncState& sync, const auto& cells,
                                              const AtomicValue& value) {
  Store* store = sync.undo_log.allocate<Store>();
  *store = {.value = value,
            .sequence_head = store,
            .fenced_write = static_cast<FencedWriteId>(cells[0]->fenced_write)};
  for (const SyncObject* cell : cells) sync.happens_before.merge_clock(store->clock, cell->clock);
  return store;
}

AtomicValue compute_stored_value(const RequestHeader& header, const AtomicValue& old_value,
                                 const AtomicValue& operand) {
  if ((header.atomic_flags & kLargeObjectFlag) != 0) return operand;
  const Word value_mask = ~Word{0} >> (8 * (sizeof(Word) - header.size));
  return AtomicValue(compute_new_value(header.operation, old_value.get_word(), operand.get_word()) &
                     value_mask);
}

// Whether the operation writes nothing to an object that holds `state`.
bool is_load(const RequestHeader& header, Word state, Word expected) {
  return header.operation == OperationKind::kAtomicLoad ||
         (header.operation == OperationKind::kAtomicCompareExchange && state != expected);
}

bool returns_read_value(const Request& request) {
  return request.header.operation != OperationKind::kAtomicStore ||
         request.operand == kReturnsReplacedValue;
}

// The memory order of an operation that writes nothing.
int get_load_order(const RequestHeader& header) {
  return header.operation == OperationKind::kAtomicLoad ? header.order : header.failure_order;
}

// `store` is null if the object has no history.
void record_load(const Operation& operation, Store* store) {
  const int order = get_load_order(operation.request.header);
  StoreVisibility& visibility = operation.sync.visibility;
  if (store != nullptr) visibility.record_read(operation.thread, *store, order);
  if (order == __ATOMIC_SEQ_CST) {
    visibility.record_seq_cst_load(operation.thread, operation.object.history,
                                   operation.sync.deviations.get_step());
  }
}

// Unless the operation is a store, it has read the last store up to `store_step`.
void record_observed_store(const Operation& operation, uint32_t store_step, bool is_write) {
  SyncState& sync = operation.sync;
  ObservedStores* stores = sync.file_histories.find_observed_stores(sync.ended_wait_count);
  if (stores == nullptr) return;
  const ObservedStores::RecordedStore*& last = operation.object.last_recorded_store;
  if (operation.request.header.operation != OperationKind::kAtomicStore) {
    stores->add_read(last, operation.thread, sync.deviations.get_step(), store_step);
  }
  if (is_write) stores->add_store(last, operation.thread, sync.deviations.get_step());
}

[[gnu::noinline]] AtomicResult execute_at_older_position(Operation& operation,
                                                         const AtomicOperands& operands,
                                                         OlderPosition position) {
  const RequestHeader& header = operation.request.header;
  Store& older = *position.successor->older;
  if (!position.is_write) {
    acquire_source(operation, older, get_load_order(header));
    record_load(operation, &older);
    return {.read_value = older.value, .is_older = true};
  }
  HappensBefore& happens_before = operation.sync.happens_before;
  Store* store =
      create_store(operation, older, compute_stored_value(header, older.value, operands.value));
  const bool is_read = store->is_read_modify_write();
  if (is_read) {
    acquire_source(operation, older, header.order);
    store->clock = older.clock;
  }
  operation.access_kind = AccessKind::kAtomicWrite;
  operation.fenced_write =
      happens_before.apply_atomic_write(operation.thread, store->clock, header.order, is_read);
  store->fenced_write = happens_before.link_fenced_write(older.fenced_write, operation.thread,
                                                         operation.fenced_write, is_read);
  operation.sync.undo_log.modify(position.successor->older) = store;
  operation.older_state = store->value.get_word();
  return {.read_value = older.value, .is_older = true};
}

// Returns the value written.
Word write_newest_store(Operation& operation, const auto& cells, const AtomicOperands& operands,
                        Store* newest) {
  SyncState& sync = operation.sync;
  const RequestHeader& header = operation.request.header;
  const bool is_read = header.operation != OperationKind::kAtomicStore;
  if (is_read) {
    for (const SyncObject* cell : cells) acquire_source(operation, *cell, header.order);
  }
  const AtomicValue value = compute_stored_value(header, operands.current, operands.value);
  const uint32_t min_position =
      sync.visibility.order_write(operation.thread, operation.object.history, header.order, is_read,
                                  sync.deviations.get_step());
  Store* store = nullptr;
  // A store of the only unfinished thread happens before all later operations.
  if (sync.has_weak_memory() && !sync.unfinished_threads.has_one_member()) {
    if (newest == nullptr) newest = create_initial_store(sync, cells, operands.current);
    store = create_store(operation, *newest, value);
  }
  operation.access_kind = AccessKind::kAtomicWrite;
  write_cells(operation, cells, is_read);
  if (store != nullptr) {
    store->clock = operation.object.clock;
    store->min_position = min_position;
    store->fenced_write = operation.object.fenced_write;
  }
  if (store != newest) set_newest_store(sync.undo_log, cells, store);
  return value.get_word();
}

// With one return statement, the result is built in place.
AtomicResult execute_at_newest_position(Operation& operation, const auto& cells,
                                        const AtomicOperands& operands, Store* newest) {
  SyncState& sync = operation.sync;
  const RequestHeader& header = operation.request.header;
  AtomicResult result{operands.current};
  const bool is_write = !is_load(header, operands.current.get_word(), operands.expected);
  result.has_failed_spuriously = is_write && (header.atomic_flags & kWeakExchangeFlag) != 0 &&
                                 sync.deviations.offer(ChoiceKind::kSpuriousEvent);
  record_observed_store(operation, UINT32_MAX, is_write && !result.has_failed_spuriously);
  // Earlier accesses of these bytes may have used the history at another address.
  if (cells.size() > 1 || operation.object.cell.is_overlapped) {
    sync.visibility.record_access(operation.object.history);
  }
  if (!is_write || result.has_failed_spuriously) {
    for (const SyncObject* cell : cells) acquire_source(operation, *cell, get_load_order(header));
    record_load(operation, newest);
  } else {
    result.newest_value = write_newest_store(operation, cells, operands, newest);
  }
  sync.visibility.record_access(operation.object.history);
  return result;
}

[[gnu::noinline]] void apply_kernel_stores(const Operation& operation, const auto& cells) {
  uint64_t address = operation.request.object;
  for (SyncObject* cell : cells) {
    operation.sync.kernel_stores.move_clocks({address, address + cell->cell.size}, cell->clock);
    address += cell->cell.size;
  }
}

AtomicResult execute_on_cells(Operation& operation, const auto& cells,
                              const AtomicOperands& operands) {
  SyncState& sync = operation.sync;
  sync.visibility.order_deferred_fences(operation.thread, sync.deviations.get_step());
  if (!sync.kernel_stores.empty()) apply_kernel_stores(operation, cells);
  Store* newest = find_newest_store(operation, cells, operands);
  if (newest != nullptr && !operation.request.header.is_silent &&
      !sync.visibility.is_known(*newest, operation.thread)) {
    if (const auto position = offer_older_positions(operation, *newest, operands.expected)) {
      const Store& older = *position->successor->older;
      sync.visibility.record_access(operation.object.history);
      record_observed_store(operation, older.older != nullptr ? older.step : 0, position->is_write);
      return execute_at_older_position(operation, operands, *position);
    }
  }
  return execute_at_newest_position(operation, cells, operands, newest);
}

[[gnu::noinline]] AtomicResult execute_on_several_cells(Operation& operation,
                                                        const AtomicOperands& operands) {
  const Request& request = operation.request;
  CellBuffer buffer;
  const AddressRange range{request.object, request.object + request.header.size};
  return execute_on_cells(operation, list_atomic_cells(operation.sync, range, buffer), operands);
}

void add_fence_to_total_order(SyncState& sync, ThreadId thread) {
  if (sync.has_weak_memory() && sync.thread_count > 1) {
    sync.visibility.add_fence(thread, sync.deviations.get_step());
  }
}

// Applies the barrier, if any, of the x86 instruction behind the operation.
void apply_instruction_barrier(const Operation& operation) {
  const RequestHeader& header = operation.request.header;
  const bool is_move =
      header.operation == OperationKind::kAtomicLoad ||
      (header.operation == OperationKind::kAtomicStore && header.order != __ATOMIC_SEQ_CST);
  if (is_move) return;
  SyncState& sync = operation.sync;
  if ((header.atomic_flags & kX86OrderFlag) != 0)
    return add_visibility_fence(sync, operation.thread);
  sync.visibility.record_x86_barrier(operation.thread, sync.deviations.get_step());
}

[[gnu::noinline]] void displace_value(const Operation& operation, Word stale_value) {
  WordWrite write{.value = operation.state,
                  .address = operation.request.object,
                  .size = operation.request.header.size};
  operation.sync.displaced_value = {write, stale_value};
  write.value = stale_value;
  operation.sync.machine.write_word(write);
}

[[gnu::flatten]] Word execute_atomic(Operation& operation) {
  const Request& request = operation.request;
  const RequestHeader& header = request.header;
  if ((header.atomic_flags & kLargeObjectFlag) != 0) return execute_large_atomic(operation);
  if (is_plain_access(header)) return is_plain_store(header) ? 0 : operation.state;
  const AtomicResult result = execute_atomic_access(
      operation,
      {AtomicValue(operation.state), AtomicValue(request.value), request.operand, header.size});
  apply_instruction_barrier(operation);
  const Word read_value = result.read_value.get_word();
  if (result.is_older && (header.atomic_flags & kX86OrderFlag) != 0)
    displace_value(operation, read_value);
  if (result.newest_value) operation.state = *result.newest_value;
  if (!returns_read_value(request)) return 0;
  const bool has_failure_bit = result.has_failed_spuriously && header.size < sizeof(Word);
  return has_failure_bit ? read_value | kSpuriousFailureBit : read_value;
}

}  // namespace

AtomicResult execute_atomic_access(Operation& operation, const AtomicOperands& operands) {
  const Request& request = operation.request;
  const AtomicCell& cell = operation.object.cell;
  if (cell.size == request.header.size && cell.max_access_size >= cell.size) [[likely]] {
    return execute_on_cells(operation, std::array{&operation.object}, operands);
  }
  return execute_on_several_cells(operation, operands);
}

NewestAtomicResult compute_newest_result(const Request& request, uint64_t state) {
  const RequestHeader& header = request.header;
  if (is_load(header, state, request.operand)) return {state, state};
  const auto new_state = static_cast<uint64_t>(
      compute_stored_value(header, AtomicValue(state), AtomicValue(request.value)).get_word());
  return {returns_read_value(request) ? state : 0,
          new_state,
          {true, new_state != state,
           to_signed_rank(new_state, header.size) > to_signed_rank(state, header.size)}};
}

bool may_change_object(SyncState& sync, const Request& request) {
  const RequestHeader& header = request.header;
  const OperationKind kind = header.operation;
  if (kind == OperationKind::kAtomicLoad) return false;
  Word state = 0;
  if (!(is_atomic_operation(kind) || kind == OperationKind::kSemaphoreWait) ||
      (header.atomic_flags & kLargeObjectFlag) != 0 || is_plain_access(header) ||
      !sync.machine.read_word(request.object, header.size, state)) {
    return true;
  }
  if (kind == OperationKind::kSemaphoreWait) return state != 0;
  if (kind == OperationKind::kAtomicCompareExchange && state != request.operand) return false;
  return compute_stored_value(header, AtomicValue(state), AtomicValue(request.value)).get_word() !=
         state;
}

void add_visibility_fence(SyncState& sync, ThreadId thread) {
  sync.visibility.order_after_step(thread, sync.deviations.get_step());
  add_fence_to_total_order(sync, thread);
}

void execute_fence(SyncState& sync, ThreadId thread, int order) {
  HappensBefore& happens_before = sync.happens_before;
  sync.visibility.order_fence(thread, order, sync.deviations.get_step());
  if (order != __ATOMIC_SEQ_CST) return happens_before.apply_fence(thread, order);
  happens_before.apply_fence(thread, __ATOMIC_ACQUIRE);
  add_fence_to_total_order(sync, thread);
  happens_before.apply_fence(thread, __ATOMIC_RELEASE);
}

void execute_process_fence(SyncState& sync, ThreadId thread) {
  HappensBefore& happens_before = sync.happens_before;
  // The undo log keeps the address of a clock that changes, so it cannot be a local variable.
  VectorClock& clock = *sync.undo_log.allocate<VectorClock>() = {};
  happens_before.release_clock(thread, clock);
  // The rest of another thread's last step has run only because threads do not switch within a
  // step. On a real machine, the fence can precede those accesses, also if that thread has ended.
  for (ThreadId other = 0; other < sync.thread_count; ++other) {
    if (other != thread) happens_before.release_last_operation(other, clock);
  }
  happens_before.acquire_clock(thread, clock);
  sync.visibility.freeze_total_order(sync.deviations.get_step());
  execute_fence(sync, thread, __ATOMIC_SEQ_CST);
  for (ThreadId other : sync.unfinished_threads) happens_before.acquire_clock(other, clock);
}

const Primitive kAtomicPrimitive{execute_atomic};

}  // namespace heddle::runtime
