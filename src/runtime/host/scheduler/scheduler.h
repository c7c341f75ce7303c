// The rules of docs/users/semantics.md. All executors share this class and differ only in their
// Machine. It chooses the threads that may run a step, and leaves the rest to these parts, each of
// which uses only those above it:
//
//   ScheduleState      the threads, and which of them are enabled
//   LoopPolicy         waiting loops, and the record of the choices that their rules remove
//   TimePolicy         deadlines, time slices, clock readings and control schedules
//   OperationExecutor  visible operations
//   ServiceExecutor    all other requests
//   ThreadRunner       the segments of a step
//   StepFusion         the iterations of tight loops as one segment
//
// prepare_step applies the rules in this order:
//
//   1. A limit on steps ends the schedule.
//   2. A pending signal or futex wake chooses its waiter, and no other rule applies.
//   3. The enabled threads are those that neither spin (SpinDetector) nor are blocked. If there are
//      none, the first of these that succeeds enables one: a blocked operation has become ready, a
//      spinning thread that obstructs another advances, the earliest deadline ends, or a spinning
//      thread runs to confirm its loop.
//   4. The earliest deadline ends if all enabled threads have used their TimeSlices.
//   5. Fairness removes the threads that have yielded, by themselves or because PollingLoops has
//      found a waiting loop. IneffectiveYields cancels the former.
//   6. If the StarvationCheck finds starved threads, they replace the result of 5.
//   7. TimeSlices removes exhausted threads. SliceExtensions postpones 6 and 7.
//   8. The default is the lowest remaining thread that 4 has woken, else the previous thread if it
//      remains, else the lowest remaining one.
//   9. Spurious wakeups and stalls are further choices, but never the default.
//  10. The kernel model's timer thread, if it is enabled, is the only choice. It is never the
//      previous thread of 8.
//
// All state that outlasts a step is in the undo log.
#pragma once

#include "runtime/host/scheduler/step_fusion.h"
#include "runtime/host/scheduler/thread_runner.h"
#include "runtime/host/support/content_hash.h"
#include "runtime_api/messages.h"

namespace heddle::runtime {

// The possibilities for one step.
struct StepOptions {
  ThreadSet enabled;
  ThreadSet stalls;    // The threads that may run the step as a ChoiceKind::kStall.
  ThreadSet excluded;  // The threads that could run, but have lost priority by a rule for loops.
  ThreadId default_thread = 0;
  bool is_preemptive = false;  // Whether any other thread would be a preemption.
};

class Scheduler {
 public:
  Scheduler(Machine& machine, UndoLog& undo_log, HappensBefore& happens_before,
            const ScheduleSettings& settings)
      : state_(machine, undo_log, happens_before, settings) {}

  // Runs main from `context` to its first visible operation. A recovery run first restores the
  // crash image with `image_hash`. A rollback may return to the state before this call.
  void start_main(const Context& context, std::optional<ContentHash> image_hash = std::nullopt);

  // Call these two alternately, until prepare_step returns null.
  [[gnu::flatten]] const StepOptions* prepare_step();
  runtime_api::Step execute_step(ThreadId thread);
  // As execute_step for the default thread, if the steps below `step_limit` have no prefix entry
  // and need no description. It may execute further steps that have the same options.
  void execute_default_steps(uint32_t step_limit);
  // Lets that function use Machine::run_fused_steps.
  void enable_fusion() { is_fusion_enabled_ = true; }
  // Whether a rollback may return to the state before the next step.
  bool can_mark_position() const { return !has_ended() && !fusion_.is_unconfirmed(); }
  // Call this before execute_step, and after the offer of stalls, if the step has forced
  // `deviations`. No step offers SliceExtensions by itself: restrict_switch_points adds them.
  void take_slice_extension(std::span<const PrefixEntry> deviations) {
    loops_.take_slice_extension(deviations);
  }
  const runtime_api::HighWords& get_high_words() const { return operations_.get_high_words(); }

  // After a rollback of the undo log to a position before a call of prepare_step.
  void resume_after_rollback();

  // For a helper that the running segment has called.
  void report_watched_access(AccessKind kind, AddressRange range, const Context& context);

  // As LoopPolicy::restrict_switch_points.
  void restrict_switch_points(runtime_api::ScheduleResult& result) const;

  TimePolicy& get_time_policy() { return time_; }
  const TimeJumps& get_time_jumps() const { return time_.get_time_jumps(); }
  const ThreadSet& get_due_threads() const { return state_.deadlines.get_due_threads(); }
  // Before the last step.
  const ThreadSet& get_enabled_threads() const { return state_.enabled; }
  bool has_slice_extension() const { return loops_.get_extensions().has_extension(); }
  const StackTable& get_call_stacks() const { return state_.call_stacks; }
  const ThrowSites& get_throw_sites() const { return services_.get_throw_sites(); }
  const AbsentPaths& get_absent_paths() const { return services_.get_absent_paths(); }
  const FaultOffers& get_faults() const { return services_.get_faults(); }
  uint64_t find_death_site() const { return services_.find_death_site(); }
  uint32_t get_switch_step_limit() const { return state_.switch_step_limit; }
  bool has_ended() const { return state_.ending.has_value(); }
  Ending get_ending() const { return *state_.ending; }
  const ScheduleProgress& get_progress() const { return state_.progress; }
  // A mask of the runtime_api::Limit values that the scheduler enforces.
  uint8_t list_approached_limits() const;
  const StepLimits& get_step_limits() const { return state_.limits; }
  const SyncState& get_sync_state() const { return state_.sync; }
  const SuspendedThread& get_thread(ThreadId thread) const { return state_.threads[thread]; }
  // The scope restores the selection, so the schedule's state does not change.
  ProcessMemory::Scope enter_process(ThreadId thread) const {
    return {state_.process_memory, thread};
  }
  const runtime_api::Stack& get_thread_stack(ThreadId thread) const {
    const ProcessMemory::Scope scope = enter_process(thread);
    return state_.call_stacks.get_stack(
        state_.stacks.find_stack_index(thread, get_thread(thread).context));
  }
  SpinDetector& get_spin_detector() { return state_.spins; }
  const SpinDetector& get_spin_detector() const { return state_.spins; }
  const PollingLoops& get_polling_loops() const { return loops_.get_polling_loops(); }
  DeviationOffers& get_deviations() { return state_.sync.deviations; }
  // The deviations that run_sequential_steps has found. They are children of the root.
  std::vector<SwitchPointSpan>& get_sequential_spans() { return sequential_spans_; }
  Detector& get_detector() { return state_.detector; }
  LeakCheck& get_leak_check() { return state_.leak_check; }
  const Detector& get_detector() const { return state_.detector; }
  const ScheduleSettings& get_settings() const { return state_.settings; }

 private:
  // In scheduler_choices.cpp.
  [[gnu::noinline]] const StepOptions* choose_options();
  bool is_choice_unchanged();
  uint32_t count_steps_with_same_choice() const;
  uint32_t count_steps_below_limits() const;
  uint32_t get_max_logged_step_count() const;
  std::optional<Ending> check_step_limits();
  void prioritize_timer_thread();
  bool enable_some_thread();
  ThreadSet list_spurious_wakeups() const;

  // The usual step passes through some twenty small functions, whose calls cost as much as their
  // work. So all are inlined here, apart from those that are declared `noinline`.
  [[gnu::flatten, gnu::noinline]] void execute_single_step(ThreadId thread,
                                                           runtime_api::Step& step);
  [[gnu::noinline]] void execute_fused_steps();
  void count_step(const runtime_api::Step& step);
  [[gnu::noinline]] bool switch_threads(ThreadId thread, bool is_preemption);

  ScheduleState state_;
  LoopPolicy loops_{state_};
  TimePolicy time_{state_, loops_};
  OperationExecutor operations_{state_, loops_, time_};
  ServiceExecutor services_{state_, loops_, time_};
  ThreadRunner runner_{state_, loops_, time_, operations_, services_};

  StepFusion fusion_{state_, loops_, time_};
  bool is_fusion_enabled_ = false;
  uint32_t unlogged_sequential_step_count_ = 0;  // Constant once the undo log has started.
  std::vector<SwitchPointSpan> sequential_spans_;

  // These describe the last step. A rollback resets is_choice_repeatable_.
  StepOptions options_;
  bool is_sequential_step_ = false;
  bool is_choice_repeatable_ = false;  // Whether no rule but Fairness has affected the options.
  uint32_t repeatable_step_end_ = 0;
  bool was_time_idle_ = false;
  ThreadSet repeatable_enabled_;
  ThreadSet repeatable_waiting_;
};

}  // namespace heddle::runtime
