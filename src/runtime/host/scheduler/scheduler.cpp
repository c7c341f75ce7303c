#include "runtime/host/scheduler/scheduler.h"

#include <utility>

#include "runtime/guest/kernel/faults/crash_points.h"
#include "runtime/host/scheduler/atomic_batches.h"
#include "runtime/host/support/word_hash.h"

namespace heddle::runtime {
namespace {

uint64_t hash_deviations(std::span<const runtime_api::Deviation> deviations) {
  uint64_t hash = 0;
  for (const runtime_api::Deviation& deviation : deviations) {
    hash = combine_hashes(hash, deviation.choice.get_code());
  }
  return hash;
}

}  // namespace

void Scheduler::start_main(const Context& context, std::optional<ContentHash> image_hash) {
  // This is no step, but it reads the state that each step resets.
  state_.undo_log.modify(state_.progress);
  state_.enabled = state_.waiting = {};
  state_.sync.deviations.begin_step(0);
  state_.sync.machine.begin_step(0);
  time_.begin_step(0, 0);

  state_.undo_log.modify(state_.threads[0]).context = context;
  if (!image_hash ||
      runner_.run_hook(0, to_address(restore_crash_state), std::bit_cast<Word>(*image_hash))) {
    runner_.run_thread(0, 0);
  }
}

void Scheduler::resume_after_rollback() {
  state_.ending.reset();
  is_choice_repeatable_ = false;
  fusion_.resume_after_rollback();
  state_.sync.displaced_value.reset();
  state_.detector.resume_after_rollback();
}

runtime_api::Step Scheduler::execute_step(ThreadId thread) {
  fusion_.leave_loop();
  runtime_api::Step step;
  execute_single_step(thread, step);
  return step;
}

void Scheduler::execute_default_steps(uint32_t step_limit) {
  const ThreadId thread = options_.default_thread;
  if (fusion_.is_in_loop()) [[unlikely]] {
    const uint32_t max_count =
        std::min(step_limit - state_.progress.step_count, count_steps_below_limits());
    if (fusion_.begin_step(thread, max_count)) return execute_fused_steps();
    if (state_.ending) return;
  }
  runtime_api::Step step;
  execute_single_step(thread, step);
  if (is_fusion_enabled_) fusion_.end_step(thread, runner_.get_only_segment());
}

void Scheduler::execute_fused_steps() {
  const ThreadId thread = options_.default_thread;
  constexpr uint32_t kSkipIntervalStepCount = 12;  // A multiple of the usual periods.
  const uint32_t count = std::min(fusion_.get_fused_step_count(), count_steps_with_same_choice());
  const bool was_suspended = loops_.is_starvation_check_suspended();
  for (uint32_t index = 1; index <= count; ++index) {
    count_step({});
    time_.begin_step(thread, thread);
    fusion_.apply_fused_step();
    if (was_suspended && !loops_.is_starvation_check_suspended()) return;
    if (index == count || fusion_.get_fused_step_count() % kSkipIntervalStepCount != 0) continue;
    const uint32_t skipped_count = fusion_.skip_fused_steps(count - index);
    state_.progress.step_count += skipped_count;
    state_.progress.sequential_step_count += is_sequential_step_ ? skipped_count : 0;
    index += skipped_count;
  }
}

void Scheduler::execute_single_step(ThreadId thread, runtime_api::Step& step) {
  ScheduleProgress& progress = state_.progress;
  step.enabled = options_.enabled;
  step.thread = thread;
  const bool is_stall = state_.sync.deviations.is_taken(ChoiceKind::kStall);
  step.is_forced = thread != options_.default_thread && !is_stall;
  step.is_preemption = step.is_forced && options_.is_preemptive;
  if (step.is_forced && options_.enabled.contains(progress.previous_thread)) {
    loops_.get_extensions().record_preemption(progress.previous_thread);
  }
  count_step(step);
  if (state_.sync.pending_wakeup.count == 0)
    state_.process_memory.select_process(state_.processes.get_process(thread));
  time_.begin_step(thread, options_.default_thread);

  uint64_t high_words_hash = 0;
  if (state_.sync.pending_wakeup.count != 0) {
    step.operation = OperationKind::kWakeupChoice;
    step.object = thread;
    operations_.choose_waiter(thread);
  } else if (thread != progress.previous_thread &&
             !switch_threads(thread, step.is_preemption || is_stall)) {
    step.operation = OperationKind::kYield;
  } else {
    state_.sync.machine.begin_step(thread);
    if (progress.has_passed_step_limit) [[unlikely]]
      begin_atomic_batch(state_);
    if (state_.threads[thread].request.header.wait_mode == WaitMode::kTimed) time_.end_wait();
    const Word reply = operations_.execute_operation(thread, &step);
    step.value = static_cast<uint64_t>(reply);
    high_words_hash =
        static_cast<uint64_t>(reply >> 64) + std::rotl(get_high_words().stored_value, 31);
    state_.heap_reuse.begin_step(thread, step.operation);
    runner_.run_thread(thread, reply);
    state_.heap_reuse.end_step(thread);
    if (progress.has_batches) [[unlikely]] {
      end_atomic_batch(state_);
      is_choice_repeatable_ = false;  // The limit is nearer than the steps show.
    }
  }
  time_.end_step();

  const auto deviations = state_.sync.deviations.get_taken_deviations();
  progress.prefix_entry_count += deviations.size();
  progress.preemption_count += deviations.size();
  progress.steps_fingerprint.append_step(hash_step(step) + high_words_hash +
                                         hash_deviations(deviations));
}

void Scheduler::count_step(const runtime_api::Step& step) {
  ScheduleProgress& progress = state_.progress;
  progress.prefix_entry_count += step.is_forced ? 1 : 0;
  progress.preemption_count += step.is_preemption ? 1 : 0;
  progress.sequential_step_count += is_sequential_step_ ? 1 : 0;
  ++progress.step_count;
  if (options_.enabled != progress.last_enabled) {
    progress.last_enabled = options_.enabled;
    progress.enabled_sets_hash +=
        hash_words(std::array<uint64_t, 2>{hash_words(options_.enabled), progress.step_count});
  }
}

// Returns false if the operation of `thread` proves to block, so that the step has no effect.
bool Scheduler::switch_threads(ThreadId thread, bool is_preemption) {
  loops_.record_thread_switch(thread, is_preemption);
  time_.record_thread_switch(thread);
  if (thread != state_.sync.timer_thread) state_.progress.continued_thread = thread;
  return state_.blocked.switch_threads(std::exchange(state_.progress.previous_thread, thread),
                                       thread);
}

uint8_t Scheduler::list_approached_limits() const {
  using namespace runtime_api;
  const StepLimits::Counts counts = state_.progress.get_step_counts();
  return state_.approached_limits | state_.limits.find_reached_limits(counts, kApproachDivisor) |
         (state_.limits.has_reached_long_limit(counts, kApproachDivisor) ? kLongStepLimit
                                                                         : kNoLimit);
}

void Scheduler::restrict_switch_points(runtime_api::ScheduleResult& result) const {
  // A control schedule has no children.
  if (time_.is_control_schedule()) return;
  std::vector<LoopSteps> loop_steps;
  time_.get_time_slices().list_loop_steps(state_.progress.step_count, loop_steps);
  loops_.restrict_switch_points(std::move(loop_steps), result);
}

void Scheduler::report_watched_access(AccessKind kind, AddressRange range, const Context& context) {
  if (state_.progress.has_batches) return;
  state_.sync.machine.get_aliases().for_each_checked_part(range, [&](AddressRange part) {
    state_.detector.add_watched_access(state_.get_accessor(state_.get_running_thread()), kind, part,
                                       context);
  });
}

}  // namespace heddle::runtime
