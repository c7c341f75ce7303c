// Fair scheduling (Musuvathi and Qadeer, PLDI 2008): a thread that yields loses priority to the
// threads that it starved since its last yield, until each of them has run. It has starved those
// that did not run although they were enabled throughout, or although it disabled them.
#pragma once

#include <array>

#include "runtime/host/support/undo_log.h"

namespace heddle::runtime {

class Fairness {
 public:
  enum class Yield : uint64_t { kNone, kToStarved, kToAll };

  explicit Fairness(UndoLog& undo_log) : undo_log_(undo_log) {}

  // Called once before each step. Returns the members of `enabled` that may run.
  ThreadSet select_schedulable(ThreadId previous_thread, const ThreadSet& enabled) {
    if (pending_yield_ == Yield::kNone && yield_count_ == 0) return enabled;
    return update_priorities(previous_thread, enabled);
  }

  // `thread` runs the next step and did not run the previous one.
  void record_thread_switch(ThreadId thread) {
    if (yield_count_ != 0) record_scheduled_thread(thread);
  }

  // The remaining functions apply to the thread of the current step.
  void record_yield(Yield kind) {
    if (kind > pending_yield_) undo_log_.modify(pending_yield_) = kind;
  }
  bool has_pending_yield() const { return pending_yield_ != Yield::kNone; }
  bool may_be_excluded(ThreadId thread) const {
    return has_pending_yield() || sets_.with_lower_priority.contains(thread);
  }
  // Whether the next call of select_schedulable with `enabled` leaves out `thread`.
  [[gnu::noinline]] bool will_be_excluded(ThreadId thread, const ThreadSet& enabled) const;
  // Cancels the effect of the thread's yields.
  void restore_priority(ThreadId thread);

 private:
  // What has happened since a thread's last yield.
  struct Window {
    ThreadSet unscheduled;  // Enabled throughout, and has not run.
    ThreadSet disabled_by_thread;
    ThreadSet higher_priority;
    uint64_t yield_number;  // From 1, or 0 before the thread's first yield.
  };

  // The threads whose Window may have a nonempty `unscheduled` or `higher_priority` set.
  struct WindowSets {
    ThreadSet with_unscheduled;
    ThreadSet with_lower_priority;
  };

  ThreadSet update_priorities(ThreadId previous_thread, const ThreadSet& enabled);
  void record_scheduled_thread(ThreadId thread);
  // Removes `threads` from the set `member` of the windows of `owners`.
  void remove_from_windows(ThreadSet& owners, ThreadSet Window::*member, const ThreadSet& threads);
  // Includes the effect of the pending yield.
  ThreadSet list_higher_priority_threads(ThreadId thread, const ThreadSet& enabled) const;

  UndoLog& undo_log_;
  Yield pending_yield_ = Yield::kNone;
  uint64_t yield_count_ = 0;
  WindowSets sets_;
  ThreadSet previously_enabled_;
  // The value of yield_count_ at the last switch to each thread.
  std::array<uint64_t, kMaxThreadCount> yield_counts_at_switch_{};
  std::array<Window, kMaxThreadCount> windows_{};
};

}  // namespace heddle::runtime
