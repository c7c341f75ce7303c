// Fair scheduling counts a timed wait as enabled, so two yields of another thread force its
// timeout. By that rule alone, no schedule would wake a waiter after a few sleeps. So where a
// timeout is forced, the yielding thread is a choice too. Taking it defers the timeout: the waiter
// is not enabled until it is woken or the deferral expires.
#pragma once

#include "runtime/host/scheduler/polling_loops.h"

namespace heddle::runtime {

class TimeoutDeferral {
 public:
  TimeoutDeferral(SyncState& sync, PollingLoops& polling_loops, uint32_t max_steps);

  // Each wait is deferred at most once.
  bool can_defer(ThreadId waiter, uint64_t deadline_ns) const {
    return !sets_.ever_deferred.contains(waiter) && !sync_.clock.is_due(deadline_ns);
  }
  void defer_timeout(ThreadId waiter, uint64_t deadline_ns, uint32_t step);

  // While this holds, remove_deferred_waiters must be called before each step.
  bool is_active() const { return !sets_.ever_deferred.empty(); }
  void remove_deferred_waiters(ThreadId previous_thread, uint32_t step, const ThreadSet& ready,
                               ThreadSet& timing_out);

 private:
  struct Deferral {
    uint64_t deadline_ns;
    uint64_t first_step;
  };
  struct WaiterSets {
    ThreadSet deferred;
    ThreadSet ever_deferred;  // In their current wait.
  };

  SyncState& sync_;
  PollingLoops& polling_loops_;
  const uint32_t max_deferral_steps_;
  WaiterSets sets_;
  std::array<Deferral, kMaxThreadCount> deferrals_{};
};

}  // namespace heddle::runtime
