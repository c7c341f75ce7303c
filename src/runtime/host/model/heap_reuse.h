// Decides at which steps the heap may depart from its default, in which a thread reuses its own
// freed blocks. Only a block that outlived the segment of its allocation counts, since no other
// thread can have a stale pointer to any other.
//
// The index of a deviation is 1 + the source thread; index 0 is the reuse of a pthread_t, which
// pthread_create offers.
// - If the source thread is the running thread, reuse is suspended: from this step on, all threads
//   take new blocks instead of their own. One such offer thus exposes every later stale pointer. A
//   schedule has one before the first thread creation and one after it, since a long setup can use
//   up the memory for new blocks.
// - If it is another thread, the step's allocations take the blocks that the source thread freed
//   last. That makes each later segment that visits such a block new. A segment that allocates or
//   frees many blocks therefore gets no such offer, and its own blocks are offered less often.
//
// A sample applies an index tentatively, so that must have no effect unless the step allocates. The
// allocator itself therefore acquires the source thread's clock. The clock of the free is not kept,
// so it uses the present one, as an allocator that passes on blocks in batches would.
#pragma once

#include <array>
#include <optional>

#include "runtime/abi/heap_block.h"
#include "runtime/host/model/sync_state.h"

namespace heddle::runtime {

class HeapReuse {
 public:
  explicit HeapReuse(SyncState& sync) : sync_(sync) {}

  // Call begin_step and end_step around the segments of a step, and resume_step after each of its
  // deviations. Whether the rest of a step allocates is known only after it has run, so a reuse
  // takes effect in begin_step or resume_step, and is offered in end_step.
  void begin_step(ThreadId thread, OperationKind operation) {
    deviation_count_ = sync_.deviations.get_taken_deviations().size();
    // All schedules share this step. No thread has read an address yet, so reuse could only hide a
    // bug.
    is_first_creation_ = operation == OperationKind::kThreadCreate && sync_.thread_count == 2;
    is_in_step_ = true;
    if (is_first_creation_) return begin_first_creation(thread);
    if (sync_.deviations.may_deviate()) apply_next_deviation(thread);
  }
  void resume_step(ThreadId thread);
  void end_step(ThreadId thread) {
    is_in_step_ = false;
    if (is_step_relevant_) finish_relevant_step(thread);
  }

  void add_segment(ThreadId thread, const HeapActivity& activity) {
    if ((activity.allocated_classes | activity.freed_classes) != 0 && is_in_step_) {
      add_activity(thread, activity);
    }
  }

 private:
  // Another thread's block is offered at this many steps per thread and size class, so that the
  // offers do not grow with the length of a test.
  static constexpr size_t kMaxOfferCount = 16;

  struct ThreadState {
    uint64_t freed_classes;  // Those of which the thread has freed a block since it reused one.
    // Element N has the classes with more than N offers of another thread's block.
    std::array<uint64_t, kMaxOfferCount> classes_by_offer_count;
  };

  // The last two threads that freed a block of one size class, the last one first.
  using RecentSources = std::array<uint32_t, 2>;

  // The threads that have freed blocks in one kind of segment, and the offers of those blocks.
  struct SourceTable {
    std::array<ThreadState, kMaxThreadCount> threads;
    std::array<RecentSources, 64> sources_by_class;
    uint64_t all_freed_classes;

    std::optional<ThreadId> find_source(ThreadId thread, uint64_t size_class) const;
  };

  void begin_first_creation(ThreadId thread);
  void apply_next_deviation(ThreadId thread);
  void apply_index(ThreadId thread, uint32_t index);
  void add_activity(ThreadId thread, const HeapActivity& activity);
  void collect_offers(ThreadId thread, const HeapActivity& activity);
  void finish_relevant_step(ThreadId thread);
  // Offers the sources of `classes` to `thread`, and returns the classes that have one.
  uint64_t offer_sources(const SourceTable& table, ThreadId thread, uint64_t classes);
  void update_source(SourceTable& table, ThreadId thread, uint64_t reused_classes,
                     uint64_t added_classes);
  void count_offers(SourceTable& table, ThreadId thread, uint64_t classes);
  // `value` is as in ThreadHeap::ReuseSource::number.
  void write_source_number(ThreadId thread, uint64_t value) const;

  SyncState& sync_;
  SourceTable single_frees_{};
  SourceTable bulk_frees_{};  // Of segments with HeapActivity::is_bulk.
  uint64_t has_offered_suspension_ = 0;

  size_t deviation_count_ = 0;  // Of the step, at the end of begin_step or resume_step.

  // These describe the current step, and are in their default state between steps.
  bool is_in_step_ = false;
  bool is_step_relevant_ = false;
  uint32_t applied_index_ = 0;
  bool is_first_creation_ = false;  // If so, new blocks are the default and no deviation.
  bool has_allocated_ = false;      // Only if applied_index_ is not 0.
  ThreadSet offered_indexes_;
  bool has_reused_block_ = false;
  uint64_t offered_single_classes_ = 0;
  uint64_t offered_bulk_classes_ = 0;
};

}  // namespace heddle::runtime
