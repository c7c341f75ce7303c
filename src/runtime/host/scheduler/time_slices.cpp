#include "runtime/host/scheduler/time_slices.h"

#include <algorithm>

namespace heddle::runtime {
namespace {

// A slice has max_steps steps for this much time until the earliest deadline: by default 4 us per
// step, and 500 us for a thread that may be looping until a sleeper stops it.
constexpr uint64_t kMaxStepsDurationNs = 4'000'000'000;
constexpr uint64_t kLoopingMaxStepsDurationNs = 500'000'000'000;
// A thread may be in such a loop after this many polls of a flag, or lock operations.
constexpr uint32_t kMinLoopPollCount = 8;

// A slice has at least max_steps / kMinSliceDivisor steps. So that a periodic timer does not take a
// schedule to max_steps, that minimum halves after each kPeriodsPerHalving periods.
constexpr uint32_t kMinSliceDivisor = 1000;
constexpr uint32_t kPeriodsPerHalving = 16;

// From kMinIdleStepCount to max_steps / kIdleDivisor idle steps, a loop may be a bounded spin.
constexpr uint32_t kMinIdleStepCount = 128;
constexpr uint32_t kIdleDivisor = 32;

constexpr uint32_t kFinalStepDivisor = 8;
constexpr uint32_t kMinFinalStepCount = 16;

constexpr uint8_t kMaxStepsSinceWakeup = 16;
constexpr uint8_t kMaxStepsSinceExhaustion = 64;

// Each of the first periods has its own count of repetitions, and the later ones share the last.
constexpr uint32_t kLastPhaseIndex = 3;

void increment_saturating(uint8_t& count) { count += count != UINT8_MAX ? 1 : 0; }

}  // namespace

void TimeSlices::restart_period(uint32_t step, bool is_open) {
  undo_log_.modify(period_);
  if (period_.has_exhausted_thread) {
    exhausted_periods_.push_front(
        undo_log_, {{period_.first_step, step}, period_.exhausted_period_count++, exhausted_});
    undo_log_.modify(exhausted_) = {};
    undo_log_.modify(finished_) = {};
  }
  period_ = {period_.number + 1, step, period_.exhausted_period_count, period_.final_round + 1,
             is_open};
}

void TimeSlices::record_wakeup(ThreadId thread) {
  undo_log_.modify(slices_[thread]).steps_since_wakeup = 0;
  undo_log_.insert_thread(woken_, thread);
  undo_log_.insert_thread(tracked_, thread);
}

bool TimeSlices::record_step(const Step& step) {
  const ThreadId thread = step.thread;
  Slice& slice = undo_log_.modify(slices_[thread]);
  increment_saturating(slice.steps_since_wakeup);
  increment_saturating(slice.steps_since_exhaustion);
  if (slice.steps_since_wakeup > kMaxStepsSinceWakeup) undo_log_.erase_thread(woken_, thread);
  slice.idle_step_count = step.is_idle && has_period() ? slice.idle_step_count + 1 : 0;
  if (slice.idle_step_count == 0 && polling_.contains(thread)) end_polling(thread);

  if (!has_period()) {
    slice.flag_poll_count = slice.lock_count = 0;
    const bool was_exhausted = ever_exhausted_.contains(thread) &&
                               slice.steps_since_exhaustion <= kMaxStepsSinceExhaustion;
    undo_log_.set_membership(tracked_, thread, was_exhausted || woken_.contains(thread));
    return false;
  }
  const uint32_t max_poll_count = std::max(kMinLoopPollCount, max_loop_iterations_);
  if (step.is_flag_poll && slice.flag_poll_count < max_poll_count) ++slice.flag_poll_count;
  if (step.is_lock && slice.lock_count < max_poll_count) ++slice.lock_count;
  if (exhausted_.contains(thread)) {
    record_final_step(thread);
    return false;
  }
  if (period_.has_final_steps) {
    ++undo_log_.modify(period_).final_round;
    period_.has_final_steps = false;
    undo_log_.modify(finished_) = {};
  }
  if (slice.period_number != period_.number) {
    slice.period_number = period_.number;
    slice.step_count = 0;
    undo_log_.insert_thread(tracked_, thread);
  }
  return ++slice.step_count % kCheckStepCount == 0;
}

// The caller has saved the thread's slice in the undo log.
void TimeSlices::record_final_step(ThreadId thread) {
  Slice& slice = slices_[thread];
  slice.steps_since_exhaustion = 0;
  if (!period_.has_final_steps) undo_log_.modify(period_).has_final_steps = true;
  if (slice.final_round != period_.final_round) {
    slice.final_round = period_.final_round;
    slice.final_step_count = 0;
  }
  const uint32_t step_count = polling_.contains(thread) ? 0 : slice.step_count / kFinalStepDivisor;
  if (++slice.final_step_count >= std::max(step_count, kMinFinalStepCount)) {
    undo_log_.insert_thread(finished_, thread);
  }
}

bool TimeSlices::check_slice(ThreadId thread, const std::optional<EarliestDeadline>& deadline,
                             uint32_t max_step_count) {
  const Slice& slice = slices_[thread];
  if (slice.idle_step_count >= get_max_idle_step_count()) {
    record_waiting_loop(thread);
    return false;
  }
  const bool may_be_bounded_spin = slice.idle_step_count >= kMinIdleStepCount;
  return (deadline && slice.step_count >= max_step_count) ||
         (!may_be_bounded_spin && slice.step_count >= compute_slice_size(thread, deadline));
}

uint64_t TimeSlices::count_fusible_steps(ThreadId thread,
                                         const std::optional<EarliestDeadline>& deadline,
                                         uint32_t max_step_count, bool are_steps_idle) const {
  if (exhausted_.contains(thread)) return finished_.contains(thread) ? UINT64_MAX : 0;
  const Slice& slice = slices_[thread];
  const auto count_until = [](uint64_t count, uint64_t limit) {
    return limit - std::min(count, limit);
  };
  uint64_t count = count_until(slice.step_count, compute_slice_size(thread, deadline));
  if (are_steps_idle &&
      slice.idle_step_count + std::min<uint64_t>(count, kMinIdleStepCount) >= kMinIdleStepCount) {
    count = count_until(slice.idle_step_count, get_max_idle_step_count());
  }
  // The steps lower `max_step_count` too.
  return deadline ? std::min(count, count_until(slice.step_count, max_step_count) / 2) : count;
}

bool TimeSlices::is_polling_steadily(ThreadId thread) const {
  const Slice& slice = slices_[thread];
  return has_period() && !has_exhausted_thread() && slice.idle_step_count >= kMinIdleStepCount &&
         !woken_.contains(thread) &&
         slice.flag_poll_count % std::max(kMinLoopPollCount, max_loop_iterations_) == 0;
}

void TimeSlices::skip_idle_steps(ThreadId thread, uint32_t count) {
  Slice& slice = undo_log_.modify(slices_[thread]);
  slice.step_count += count;
  slice.idle_step_count += count;
  for (uint8_t* counter : {&slice.steps_since_wakeup, &slice.steps_since_exhaustion}) {
    *counter = std::min<uint32_t>(*counter + count, UINT8_MAX);
  }
}

void TimeSlices::end_slice(ThreadId thread, const std::optional<EarliestDeadline>& deadline) {
  exhaust_thread(thread);
  undo_log_.modify(period_.used_time_ns) =
      std::min(period_.used_time_ns, deadline ? deadline->remaining_ns : 0);
}

void TimeSlices::record_waiting_loop(ThreadId thread) {
  if (!has_period()) return;
  undo_log_.modify(slices_[thread]).idle_step_count = get_max_idle_step_count();
  undo_log_.insert_thread(polling_, thread);
  undo_log_.insert_thread(open_ended_, thread);
  exhaust_thread(thread);
}

void TimeSlices::record_change(ThreadId thread, ThreadSet readers) {
  if (ever_exhausted_.empty()) return;
  readers.erase(thread);
  if (woken_.contains(thread)) undo_log_.modify(open_ended_) = open_ended_ | readers;
  const ThreadSet pollers = readers & polling_;
  for (ThreadId poller : pollers) {
    // The poller needs enough steps to read the object again, if its loop reads many.
    undo_log_.modify(slices_[poller]).idle_step_count =
        get_max_idle_step_count() - get_max_idle_step_count() / kFinalStepDivisor;
    end_polling(poller);
  }
}

ThreadSet TimeSlices::select_preferred(const ThreadSet& schedulable) const {
  // A poller yields by the rules for waiting loops, so it remains a choice.
  if (!(schedulable - exhausted_).empty()) return schedulable - (exhausted_ - polling_);
  const ThreadSet unfinished = schedulable - finished_;
  return unfinished.empty() ? schedulable : unfinished;
}

void TimeSlices::list_loop_steps(uint32_t step_count, std::vector<LoopSteps>& loops) const {
  if (ever_exhausted_.empty()) return;
  ThreadSet ended_promptly;
  for (ThreadId thread : ever_exhausted_) {
    if (slices_[thread].steps_since_exhaustion <= kMaxStepsSinceExhaustion) {
      ended_promptly.insert(thread);
    }
  }
  const auto add_period = [&](const ExhaustedPeriod& period) {
    const ThreadSet threads = (period.exhausted & ended_promptly) | open_ended_;
    for (ThreadId thread : threads) {
      // A thread that was never exhausted runs in step with one that was.
      const ThreadId located = ever_exhausted_.contains(thread) ? thread : *ever_exhausted_.begin();
      loops.push_back({period.steps, static_cast<LoopId>(loops_[located]), thread,
                       2 * std::min(period.index, kLastPhaseIndex)});
    }
  };
  for (const ExhaustedPeriod& period : exhausted_periods_) add_period(period);
  if (period_.has_exhausted_thread) {
    add_period({{period_.first_step, step_count}, period_.exhausted_period_count, exhausted_});
  }
}

uint32_t TimeSlices::get_max_idle_step_count() const {
  return std::max(max_steps_ / kIdleDivisor, kMinIdleStepCount);
}

uint64_t TimeSlices::compute_slice_size(ThreadId thread,
                                        const std::optional<EarliestDeadline>& deadline) const {
  const Slice& slice = slices_[thread];
  const bool polls_flag = slice.flag_poll_count >= kMinLoopPollCount;
  const bool polls_lock = slice.lock_count >= kMinLoopPollCount;
  const uint32_t poll_count = polls_flag ? slice.flag_poll_count : slice.lock_count;
  const uint32_t iteration_count = polls_flag || polls_lock ? poll_count : slice.step_count;
  if (iteration_count < max_loop_iterations_) return UINT64_MAX;
  const uint32_t halving_count = std::min(period_.exhausted_period_count / kPeriodsPerHalving, 31U);
  const uint64_t min_step_count = max_steps_ / kMinSliceDivisor >> halving_count;
  if (!deadline) return polls_flag || polls_lock ? min_step_count : UINT64_MAX;
  const bool may_loop =
      deadline->may_end_loops && (polls_flag || (polls_lock && deadline->is_short_wait));
  const auto step_count = static_cast<unsigned __int128>(deadline->remaining_ns) * max_steps_ /
                          (may_loop ? kLoopingMaxStepsDurationNs : kMaxStepsDurationNs);
  return std::max(static_cast<uint64_t>(step_count), min_step_count);
}

void TimeSlices::exhaust_thread(ThreadId thread) {
  undo_log_.modify(period_).has_exhausted_thread = true;
  undo_log_.modify(slices_[thread]).steps_since_exhaustion = 0;
  undo_log_.modify(loops_[thread]) = locate_loop_();
  undo_log_.insert_thread(exhausted_, thread);
  undo_log_.insert_thread(ever_exhausted_, thread);
}

// The caller has saved the thread's slice in the undo log.
void TimeSlices::end_polling(ThreadId thread) {
  slices_[thread].step_count = 0;
  undo_log_.erase_thread(polling_, thread);
  undo_log_.erase_thread(exhausted_, thread);
  undo_log_.erase_thread(finished_, thread);
}

}  // namespace heddle::runtime
