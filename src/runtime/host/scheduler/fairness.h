// Fair scheduling (Musuvathi and Qadeer, PLDI 2008): a thread that yields loses priority to the
// threads that it starved since its last yield, until each of them has run.
//
// Threads that change shared data without end, and never yield, are caught by a periodic check for
// threads that have starved throughout the last period.
#pragma once

#include <array>

#include "runtime/host/model/sync_state.h"

namespace heddle::runtime {

class Fairness {
 public:
  explicit Fairness(UndoLog& undo_log) : undo_log_(undo_log) {}

  // Called once before each step. Returns the members of `enabled` that may run.
  ThreadSet select_schedulable(ThreadId previous_thread, const ThreadSet& enabled);

  // Returns the members of `enabled` that were enabled at an earlier call and have not run since.
  ThreadSet find_starved_threads(ThreadId previous_thread, const ThreadSet& enabled);

  // Whether the previous step has yielded. Only before select_schedulable.
  bool has_pending_yield() const { return pending_yield_ != kNone; }
  const ThreadSet& get_higher_priority_threads(ThreadId thread) const {
    return windows_[thread].higher_priority;
  }

  // These apply to the thread of the current step.
  void note_yield() { request_yield(kToStarved); }
  void note_polling() { request_yield(kToAll); }
  void note_thread_switch(ThreadId thread);

 private:
  enum YieldKind : uint64_t { kNone, kToStarved, kToAll };

  // What has happened since a thread's last yield.
  struct Window {
    ThreadSet always_enabled;
    ThreadSet disabled_by_thread;
    ThreadSet scheduled;
    ThreadSet higher_priority;
  };

  void request_yield(YieldKind kind);

  UndoLog& undo_log_;
  YieldKind pending_yield_ = kNone;
  ThreadSet yielded_threads_;
  ThreadSet previously_enabled_;
  ThreadSet unscheduled_threads_;
  std::array<Window, kMaxThreadCount> windows_{};
};

}  // namespace heddle::runtime
