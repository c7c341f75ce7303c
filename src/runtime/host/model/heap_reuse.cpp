#include "runtime/host/model/heap_reuse.h"

#include <algorithm>
#include <utility>

#include "runtime/guest/state.h"

namespace heddle::runtime {

void HeapReuse::resume_step(ThreadId thread) {
  const size_t count = sync_.deviations.get_taken_deviations().size();
  if (applied_index_ != 0 || std::exchange(deviation_count_, count) == count) return;
  // The offers for the earlier allocations are children of an ancestor.
  offered_indexes_ = {};
  has_reused_block_ = false;
  if (sync_.deviations.may_deviate()) apply_next_deviation(thread);
}

void HeapReuse::begin_first_creation(ThreadId thread) {
  sync_.undo_log.modify(has_offered_suspension_) = 0;
  apply_index(thread, thread + 1);
}

void HeapReuse::apply_next_deviation(ThreadId thread) {
  ThreadSet indexes;
  ThreadSet sampled_indexes;
  for (ThreadId source : sync_.processes.get_selected_threads()) {
    indexes.insert(source + 1);
    const uint64_t freed_classes =
        single_frees_.threads[source].freed_classes | bulk_frees_.threads[source].freed_classes;
    if (freed_classes != 0) sampled_indexes.insert(source + 1);
  }
  const std::optional<uint32_t> index =
      sync_.deviations.take_tentatively(ChoiceKind::kOtherReuse, indexes, sampled_indexes);
  if (!index) return;
  ++deviation_count_;
  apply_index(thread, *index);
}

void HeapReuse::apply_index(ThreadId thread, uint32_t index) {
  is_step_relevant_ = true;
  applied_index_ = index;
  write_source_number(thread, index);
}

void HeapReuse::collect_offers(ThreadId thread, const HeapActivity& activity) {
  has_reused_block_ |= activity.reused_classes != 0 && has_offered_suspension_ == 0;
  is_step_relevant_ |= has_reused_block_;
  if (activity.is_bulk()) return;
  const auto get_open_classes = [&](const SourceTable& table, size_t max_offer_count) {
    return activity.allocated_classes &
           ~table.threads[thread].classes_by_offer_count[max_offer_count - 1];
  };
  offered_single_classes_ |=
      offer_sources(single_frees_, thread, get_open_classes(single_frees_, kMaxOfferCount));
  offered_bulk_classes_ |= offer_sources(bulk_frees_, thread, get_open_classes(bulk_frees_, 1));
  is_step_relevant_ |= (offered_single_classes_ | offered_bulk_classes_) != 0;
}

uint64_t HeapReuse::offer_sources(const SourceTable& table, ThreadId thread, uint64_t classes) {
  uint64_t offered_classes = 0;
  for_each_bit(classes & table.all_freed_classes, [&](uint64_t size_class) {
    const std::optional<ThreadId> source = table.find_source(thread, size_class);
    if (!source || !sync_.processes.get_selected_threads().contains(*source)) return;
    offered_indexes_.insert(*source + 1);
    offered_classes |= uint64_t{1} << size_class;
  });
  return offered_classes;
}

void HeapReuse::add_activity(ThreadId thread, const HeapActivity& activity) {
  has_allocated_ |= applied_index_ != 0 && !is_first_creation_ && activity.allocation_count != 0;
  collect_offers(thread, activity);
  if (sync_.thread_count == 1) return;
  const uint64_t bulk_classes = activity.is_bulk() ? activity.freed_classes : 0;
  update_source(single_frees_, thread, activity.reused_classes,
                activity.freed_classes & ~bulk_classes);
  update_source(bulk_frees_, thread, activity.reused_classes, bulk_classes);
}

void HeapReuse::update_source(SourceTable& table, ThreadId thread, uint64_t reused_classes,
                              uint64_t added_classes) {
  ThreadState& state = table.threads[thread];
  const uint64_t freed_classes = (state.freed_classes & ~reused_classes) | added_classes;
  if (freed_classes != state.freed_classes) {
    sync_.undo_log.modify(state.freed_classes) = freed_classes;
    sync_.undo_log.modify(table.all_freed_classes) |= freed_classes;
  }
  for_each_bit(added_classes, [&](uint64_t size_class) {
    RecentSources& sources = table.sources_by_class[size_class];
    if (sources[0] != thread) sync_.undo_log.modify(sources) = {thread, sources[0]};
  });
}

void HeapReuse::finish_relevant_step(ThreadId thread) {
  is_step_relevant_ = false;
  DeviationOffers& deviations = sync_.deviations;
  const uint32_t applied_index = std::exchange(applied_index_, 0);
  const bool has_later_deviation = deviations.get_taken_deviations().size() != deviation_count_;
  const bool is_taken = std::exchange(has_allocated_, false) || has_later_deviation;
  const bool has_deviated = applied_index != 0 && !is_first_creation_;
  if (has_deviated && !is_taken) deviations.revoke_last_deviation();
  if (applied_index != 0) write_source_number(thread, 0);

  // If another deviation of the step excludes the suspension, the next step with a reuse offers it.
  const bool can_offer = applied_index == 0 && !has_later_deviation;
  const bool offers_suspension = std::exchange(has_reused_block_, false) && can_offer;
  if (offers_suspension) offered_indexes_.insert(thread + 1);
  if (can_offer) deviations.add_children(ChoiceKind::kOtherReuse, offered_indexes_);
  offered_indexes_ = {};
  count_offers(single_frees_, thread, std::exchange(offered_single_classes_, 0));
  count_offers(bulk_frees_, thread, std::exchange(offered_bulk_classes_, 0));
  const bool is_suspended = has_deviated && is_taken && applied_index == thread + 1;
  if (is_suspended) {
    sync_.machine.write_word({.value = 1,
                              .address = to_address(&guest_process.heap.is_reuse_suspended),
                              .size = sizeof(bool)});
  }
  if (is_suspended || offers_suspension) sync_.undo_log.modify(has_offered_suspension_) = 1;
}

std::optional<ThreadId> HeapReuse::SourceTable::find_source(ThreadId thread,
                                                            uint64_t size_class) const {
  for (const ThreadId source : sources_by_class[size_class]) {
    if (source != thread && (threads[source].freed_classes >> size_class & 1) != 0) return source;
  }
  return std::nullopt;
}

void HeapReuse::count_offers(SourceTable& table, ThreadId thread, uint64_t classes) {
  if (classes == 0) return;
  for (uint64_t& counted : sync_.undo_log.modify(table.threads[thread].classes_by_offer_count)) {
    classes &= std::exchange(counted, counted | classes);
  }
}

void HeapReuse::write_source_number(ThreadId thread, uint64_t value) const {
  sync_.machine.write_word({.value = value,
                            .address = to_address(&get_guest_thread(thread).heap.reuse_source),
                            .size = sizeof(ThreadHeap::ReuseSource)});
}

}  // namespace heddle::runtime
