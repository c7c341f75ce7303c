#include "runtime/host/model/memory_deviations.h"

namespace heddle::runtime {
namespace {

bool is_x86_instruction(const Operation& operation) {
  return (operation.request.header.atomic_flags & kX86OrderFlag) != 0;
}

// A moved load precedes the stores from `oldest` to `newest`, and so each access that follows one
// of them. Orders the future ones, and returns the threads that may have made such an access.
ThreadSet order_skipped_stores(SyncState& sync, Store& newest, const Store& oldest) {
  ThreadSet threads;
  for (Store* store = &newest; store != oldest.older; store = store->older) {
    sync.undo_log.modify(*store).min_position = sync.deviations.get_step() + 1;
    for (ThreadId thread : sync.unfinished_threads) {
      if (sync.visibility.is_visible(*store, {.thread = thread})) threads.insert(thread);
    }
  }
  return threads;
}

// Offers one deviation for each store that `is_candidate` accepts and that is newer than all
// visible ones. Returns the chosen store, or null.
Store* offer_successors(const Operation& operation, Store& newest, ChoiceKind kind, int order,
                        auto is_candidate) {
  StoreVisibility& visibility = operation.sync.visibility;
  const ThreadId thread = operation.thread;
  std::array<Store*, Choice::kIndexLimit> candidates;
  std::vector<Store*> further_candidates;
  uint32_t count = 0;
  Store* store = &newest;
  // The offer of any higher count has the same children.
  const uint32_t max_count =
      operation.sync.deviations.may_deviate() ? UINT32_MAX : Choice::kIndexLimit;
  const auto add_candidates = [&](const StoreVisibility::View& view, uint64_t step_limit) {
    for (; count != max_count && !visibility.is_visible(*store, view); store = store->older) {
      if (store->step >= step_limit || !is_candidate(*store)) continue;
      (count < candidates.size() ? candidates[count] : further_candidates.emplace_back()) = store;
      ++count;
    }
  };
  const StoreVisibility::View view =
      visibility.get_view(thread, order, is_x86_instruction(operation));
  add_candidates(view, UINT64_MAX);
  // The candidates from this index on need an earlier position in the total order.
  const uint32_t first_reordered_index = count;
  const uint64_t min_position = visibility.get_min_position(thread);
  const uint64_t unsynchronized_step = visibility.get_unsynchronized_step(thread);
  if (min_position < unsynchronized_step && !is_x86_instruction(operation)) {
    add_candidates({.thread = thread, .step_count = min_position}, unsynchronized_step);
  }
  if (count == 0) return nullptr;
  const std::optional<uint32_t> index = operation.sync.deviations.offer_unbounded(kind, count);
  if (!index) return nullptr;

  Store& successor = *index < candidates.size() ? *candidates[*index]
                                                : *further_candidates[*index - candidates.size()];
  const bool is_reordered = *index >= first_reordered_index;
  const bool moves_only_loads =
      is_reordered && kind == ChoiceKind::kStaleRead && visibility.moves_only_loads(thread) &&
      successor.step >= min_position &&
      (successor.older->older == nullptr || successor.older->step < min_position);
  // The operation now precedes some that have run, which the minimum positions do not reflect.
  const uint32_t step = operation.sync.deviations.get_step();
  const ThreadSet followers = moves_only_loads
                                  ? order_skipped_stores(operation.sync, newest, successor)
                                  : operation.sync.unfinished_threads;
  for (ThreadId other : followers) {
    if (other != thread || kind == ChoiceKind::kDelayedStore)
      visibility.order_after_step(other, step);
  }
  if (is_reordered) visibility.record_reordering(step);
  uint32_t skipped_count = 1;
  for (store = &newest; store != &successor; store = store->older) ++skipped_count;
  operation.sync.machine.record_skipped_stores(skipped_count);
  return store;
}

// Whether reading `store` has the same consequences as reading its predecessor.
bool is_equivalent_to_predecessor(const Store& store) {
  return store.is_read_modify_write() && store.value.get_word() == store.older->value.get_word() &&
         store.clock.values == store.older->clock.values;
}

Store* offer_stale_reads(const Operation& operation, Store& newest, Word expected) {
  const RequestHeader& header = operation.request.header;
  const bool is_load = header.operation == OperationKind::kAtomicLoad;
  const int order = is_load ? header.order : header.failure_order;
  // What an x86 load reads also limits the later loads of other objects.
  const bool skips_equivalents = !is_x86_instruction(operation);
  return offer_successors(operation, newest, ChoiceKind::kStaleRead, order,
                          [&](const Store& successor) {
                            return (is_load || successor.older->value.get_word() != expected) &&
                                   !(skips_equivalents && is_equivalent_to_predecessor(successor));
                          });
}

Store* offer_delayed_stores(const Operation& operation, Store& newest, Word expected) {
  if (operation.sync.visibility.is_known(*newest.sequence_head, operation.thread)) return nullptr;
  const RequestHeader& header = operation.request.header;
  const bool is_conditional = header.operation == OperationKind::kAtomicCompareExchange;
  return offer_successors(
      operation, newest, ChoiceKind::kDelayedStore, header.order, [&](const Store& successor) {
        return !successor.is_read_modify_write() &&
               (!is_conditional || successor.older->value.get_word() == expected);
      });
}

}  // namespace

std::optional<OlderPosition> offer_older_positions(const Operation& operation, Store& newest,
                                                   Word expected) {
  const OperationKind kind = operation.request.header.operation;
  const bool is_load = kind == OperationKind::kAtomicLoad;
  if (is_x86_instruction(operation) && !is_load) return std::nullopt;
  DeviationOffers& deviations = operation.sync.deviations;
  if (is_load || kind == OperationKind::kAtomicCompareExchange) {
    if (Store* successor = offer_stale_reads(operation, newest, expected)) {
      deviations.set_store_steps(successor->older->step, newest.step);
      return OlderPosition{successor, false};
    }
  }
  Store* successor = is_load ? nullptr : offer_delayed_stores(operation, newest, expected);
  if (successor == nullptr) return std::nullopt;
  deviations.set_store_steps(successor->older->step, successor->step);
  return OlderPosition{successor, true};
}

}  // namespace heddle::runtime
