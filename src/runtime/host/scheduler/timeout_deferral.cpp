#include "runtime/host/scheduler/timeout_deferral.h"

namespace heddle::runtime {
namespace {

// A deferral expires after max_steps / kDeferralDivisor steps.
constexpr uint32_t kDeferralDivisor = 256;

}  // namespace

TimeoutDeferral::TimeoutDeferral(SyncState& sync, PollingLoops& polling_loops, uint32_t max_steps)
    : sync_(sync),
      polling_loops_(polling_loops),
      max_deferral_steps_(max_steps / kDeferralDivisor) {}

void TimeoutDeferral::defer_timeout(ThreadId waiter, uint64_t deadline_ns, uint32_t step) {
  sync_.undo_log.modify(sets_).deferred.insert(waiter);
  sets_.ever_deferred.insert(waiter);
  sync_.undo_log.modify(deferrals_[waiter]) = {deadline_ns, step};
}

void TimeoutDeferral::remove_deferred_waiters(ThreadId previous_thread, uint32_t step,
                                              const ThreadSet& ready, ThreadSet& timing_out) {
  const ThreadSet waiters = sets_.deferred & timing_out;
  sync_.undo_log.modify(sets_).deferred = waiters;
  sets_.ever_deferred.erase(previous_thread);
  const bool has_other_choice = !ready.empty() || timing_out != waiters;
  for (ThreadId waiter : waiters) {
    const auto [deadline_ns, first_step] = deferrals_[waiter];
    const bool is_expired =
        sync_.clock.is_due(deadline_ns) || step - first_step >= max_deferral_steps_;
    if (has_other_choice && !is_expired) continue;
    sets_.deferred.erase(waiter);
    // The other threads may have been waiting for the timeout, in any number of interleavings.
    if (has_other_choice) polling_loops_.exclude_steps({static_cast<uint32_t>(first_step), step});
  }
  timing_out = timing_out - sets_.deferred;
}

}  // namespace heddle::runtime
