// A store is visible to an operation if the operation may neither read an older store nor precede
// it in modification order. There are three causes:
//
// - Coherence: the store, or a read of it, happens before the operation.
// - The total order of seq_cst operations and fences ([atomics.order] in C++20), for which Heddle
//   takes the order of execution. An operation sees what that order had covered at its own position
//   if it is seq_cst, or else at the last seq_cst fence that happens before it. The order covers a
//   store once a seq_cst operation has accessed it, or once an access of it happens before a fence.
// - For machine instructions, x86-TSO in its dual form: stores reach memory at once, and each
//   thread loads from a past state of memory that only moves forward.
//
// The order of execution misses one class of results: a thread that has read a store without
// synchronizing runs after that store's seq_cst predecessors, yet may precede them in the total
// order. So each thread has a minimum position, which follows every operation of another thread
// that C++20 orders before one of its own. Position N is before step N. A deviation may move the
// thread's operations since that position back to it, and then passes any later store that
// coherence allows.
#pragma once

#include <array>

#include "runtime/host/model/store_history.h"

namespace heddle::runtime {

class StoreVisibility {
 public:
  // What one operation sees besides the accesses that happen before it.
  struct View {
    ThreadId thread;
    VectorClock fenced_accesses;
    uint64_t fence_count;
    uint64_t step_count;  // The stores of this many steps are visible.
  };

  StoreVisibility(UndoLog& undo_log, HappensBefore& happens_before)
      : undo_log_(undo_log), happens_before_(happens_before) {}

  // A sufficient condition that needs no View.
  bool is_known(const Store& store, ThreadId thread) const {
    return happens_before_.is_ordered(store.thread, store.time, thread) ||
           (thread < 64 && (store.reads.thread_mask >> thread & 1) != 0);
  }
  View get_view(ThreadId thread, int order, bool is_x86_instruction) const;
  bool is_visible(const Store& store, const View& view) const;

  uint64_t get_min_position(ThreadId thread) const {
    return std::max(threads_[thread].min_position, frozen_position_);
  }
  // Returns the step of the latest store that `thread` has read without synchronizing. The thread
  // precedes later stores in other schedules, so it needs no deviation for them.
  uint64_t get_unsynchronized_step(ThreadId thread) const {
    return threads_[thread].unsynchronized_step;
  }
  // Whether a move of `thread` would move only loads of stores before its minimum position.
  bool moves_only_loads(ThreadId thread) const {
    return threads_[thread].read_only_position <= get_min_position(thread);
  }
  // The minimum position of `thread`, or of all threads, follows `step`.
  void order_after_step(ThreadId thread, uint32_t step) {
    raise_position(threads_[thread].min_position, uint64_t{step} + 1);
  }
  void freeze_total_order(uint32_t step) { raise_position(frozen_position_, uint64_t{step} + 1); }
  // A deviation at `step` has moved operations to the minimum position of their thread.
  void record_reordering(uint32_t step) {
    raise_position(reordered_step_count_, uint64_t{step} + 1);
  }
  // Call this before a write becomes the newest of `history`. Returns its Store::min_position.
  uint32_t order_write(ThreadId thread, const StoreHistory& history, int order,
                       bool is_read_modify_write, uint32_t step);
  // Any fence so far may happen before this access of the object, and so precede its later writes.
  void record_access(StoreHistory& history) {
    raise_position(history.load_position, fence_position_);
  }
  void order_fence(ThreadId thread, int order, uint32_t step);

  // Call these after the operation's effects on happens-before.
  void record_read(ThreadId thread, Store& source, int order);
  void record_write(Store& store, int order);
  // The thread's earlier read-modify-writes count as seq_cst from now on.
  void record_seq_cst_load(ThreadId thread, StoreHistory& history, uint32_t step);
  // A seq_cst fence, without its acquire and release.
  void add_fence(ThreadId thread, uint32_t step);
  // A fence is no step, so no thread can run between it and the previous operation. If that is a
  // seq_cst load that may have passed a store, x86 needs other threads to do so. Such a fence is
  // deferred: it enters the total order before the first atomic operation that it happens before.
  // Call this before each atomic operation.
  void order_deferred_fences(ThreadId thread, uint32_t step) {
    if (deferred_fence_count_ != 0) order_fences_before(thread, step);
  }
  // On x86, the operation of `step` would empty the thread's store buffer.
  void record_x86_barrier(ThreadId thread, uint32_t step) {
    undo_log_.modify(threads_[thread].x86_step_count) = uint64_t{step} + 1;
  }

 private:
  struct Fence {
    VectorClock fenced_accesses;  // What happens before this fence or an earlier one of any thread.
    uint64_t number = 0;          // From 1, among all threads.
    uint32_t time = 0;
    // The fences of one thread form a list with skew-binary jumps, for a logarithmic search.
    uint32_t depth = 0;
    const Fence* previous = this;
    const Fence* jump = this;
  };

  struct ThreadState {
    const Fence* last_fence = &kNoFence;
    Store* updates = nullptr;  // The read-modify-writes since its last seq_cst load.
    // Its own stores that it has read by seq_cst loads since it last emptied its store buffer.
    Store* forwarded_stores = nullptr;
    uint64_t x86_step_count = 0;
    uint64_t has_buffered_store = 0;  // Whether its last write or fence is a store below seq_cst.
    uint64_t passing_load_step = UINT64_MAX;  // Of its last seq_cst load after such a store.
    Fence* deferred_fence = nullptr;
    uint64_t min_position = 0;
    uint64_t pending_position = 0;  // Its minimum position after its next acquire fence.
    uint64_t release_position = 0;  // After its last release fence.
    uint64_t unsynchronized_step = 0;
    // After its writes, its seq_cst fences and the stores that its seq_cst loads have read.
    uint64_t read_only_position = 0;
  };

  static const Fence kNoFence;

  const Fence* find_last_fence_before(ThreadId thread) const;
  void raise_position(uint64_t& position, uint64_t minimum) {
    if (position < minimum) undo_log_.modify(position) = minimum;
  }
  [[gnu::noinline]] void order_fences_before(ThreadId thread, uint32_t step);
  void append_to_total_order(ThreadId thread, Fence& fence, uint32_t step);
  [[gnu::noinline]] void record_forwarded_read(Store& store);
  void add_pending_store(Store*& list, Store& store);
  // Marks the stores of `list` as sequenced, and empties it.
  void mark_pending_stores(Store*& list);
  void mark_sequenced(Store& store);

  UndoLog& undo_log_;
  HappensBefore& happens_before_;
  const Fence* last_fence_ = &kNoFence;
  uint64_t fence_position_ = 0;  // After last_fence_.
  uint64_t frozen_position_ = 0;
  // Moved operations precede fences that ran before them. So the stores of this many steps are
  // visible after any fence.
  uint64_t reordered_step_count_ = 0;
  ThreadSet fencing_threads_;
  uint64_t deferred_fence_count_ = 0;
  std::array<ThreadState, kMaxThreadCount> threads_;
};

}  // namespace heddle::runtime
