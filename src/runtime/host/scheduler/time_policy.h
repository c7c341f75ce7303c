// The rules of docs/users/time.md: sleeps, timeouts, stalls, time slices and readings of the clock.
// Only this class knows the TimeControl modes of control schedules.
#pragma once

#include <utility>

#include "runtime/host/scheduler/counter_probe.h"
#include "runtime/host/scheduler/loop_policy.h"
#include "runtime/host/scheduler/time_jumps.h"
#include "runtime/host/scheduler/time_slices.h"

namespace heddle::runtime {

// Applies runtime_api::Session::has_slow_time to all later schedules.
void set_slow_time(bool is_enabled);

class TimePolicy {
 public:
  TimePolicy(ScheduleState& state, LoopPolicy& loops) : state_(state), loops_(loops) {}

  // Before a step.

  // No thread is enabled, and some thread is waiting.
  void advance_to_earliest_deadline();
  // Whether no deadline is pending or has just ended, so that these rules have no effect.
  bool is_idle() const {
    return !slices_.has_period() &&
           (deadlines_.get_timed_threads() | slices_.get_woken_threads()).empty();
  }
  // Whether a period is open and stays so, and these rules neither change nor exclude anything.
  bool is_period_steady() const {
    return slices_.has_period() && !slices_.has_exhausted_thread() &&
           !(state_.waiting | (deadlines_.get_due_threads() & state_.enabled)).empty() &&
           deadlines_.is_known(state_.waiting);
  }
  // Ends the earliest deadline if the enabled threads have used their time slices. Returns the
  // threads that this has enabled.
  ThreadSet update_deadlines();
  // As StepLimits defines it, apart from SliceExtensions.
  bool is_step_sequential() const {
    return slices_.has_period() ? control_ == TimeControl::kFinishWork
                                : state_.enabled.has_one_member();
  }
  // Returns the members of `schedulable` that the time slices prefer.
  ThreadSet select_preferred_threads(const ThreadSet& schedulable);

  // Estimates how many more steps the previous thread can run before its slice ends.
  uint64_t count_fusible_steps(bool are_steps_idle) const;

  // The events of a step, in their order.

  // `thread` runs the step in place of `default_thread`, or is that thread.
  void begin_step(ThreadId thread, ThreadId default_thread);
  // `thread` runs the step and did not run the previous one.
  void record_thread_switch(ThreadId thread);
  // The running thread is about to execute a timed operation.
  [[gnu::noinline]] void end_wait();
  // `operation` has changed its object.
  void record_change(const Operation& operation);
  void record_step(const Operation& operation, bool is_changed, Word reply);
  // The running thread has proved to poll without end.
  void record_waiting_loop() { slices_.record_waiting_loop(state_.get_running_thread()); }
  void record_thread_creation(ThreadId parent, ThreadId child);
  void record_segment(const SegmentResult& segment);
  // Whether the step has done nothing but wait for time to pass. If so, its thread yields.
  bool has_polled_clock() const { return has_polled_clock_; }
  // The running thread has arrived at a timed operation.
  [[gnu::noinline]] void start_wait();
  // Offers IneffectiveYields for that wait, or ends it if the deviation is active.
  [[gnu::noinline]] void offer_ineffective_sleeps();
  void end_step();

  // The services of the running thread, at `context`. They are described in request.h.

  Word read_program_clock(const Context& context, bool can_begin_step);
  uint64_t read_clock_ns(bool is_equal = false);
  bool offer_timer_delay(uint64_t deadline_ns, const Context& context);
  void record_failed_check() { time_jumps_.record_failed_check(); }

  // As in runtime_api::ScheduleSummary.
  uint64_t get_late_work_time_ns() const;
  const TimeJumps& get_time_jumps() const { return time_jumps_; }
  TimeSlices& get_time_slices() { return slices_; }
  const TimeSlices& get_time_slices() const { return slices_; }
  uint64_t find_longest_stall_ns() const {
    return state_.deadlines.find_longest_stall_ns(state_.sync.unfinished_threads);
  }

  // Control schedules.

  // Call this before main starts.
  void set_control(runtime_api::TimeControl control);
  // Call this before the first step.
  void apply_control_plan(const runtime_api::ControlPlan& plan);
  bool is_control_schedule() const { return control_ != TimeControl::kNone; }
  bool shows_stalls_early() const {
    return control_ == TimeControl::kShowStallsEarly ||
           control_ == TimeControl::kAdvanceStalledClocks;
  }
  void raise_clock_offset(ThreadId thread, uint64_t offset_ns);
  // All threads from now on read at least the deadline of the waiting `thread`. No wait ends by
  // that.
  void show_deadline(ThreadId thread);
  // Returns a hash of the end addresses and the accessed addresses of the segments since the last
  // call.
  uint64_t take_segments_hash() { return std::exchange(segments_hash_, 0); }

 private:
  using TimeControl = runtime_api::TimeControl;

  void skip_idle_iterations(const ThreadSet& sleepers);
  ThreadSet update_period();
  [[gnu::noinline]] void record_sliced_step(const Operation& operation, bool is_changed);
  std::optional<TimeSlices::EarliestDeadline> find_earliest_deadline() const;
  uint32_t get_max_slice_step_count() const;
  // Under slow time, the work after all threads have once been blocked is taken to be
  // finite. Its polls and clock readings are then no sign of a loop that waits for a time.
  bool has_slow_steps() const { return state_.progress.step_count < slow_end_step_; }
  // A loop that waits for a time would also end by short readings, but only after a million per
  // second. So this many readings end slow time, and count as unlimited work time.
  bool has_used_slow_readings() const {
    return slow_reading_count_ > state_.settings.max_steps / uint64_t{4};
  }
  void stall_until_deadline(TimeJumps::Cause cause);
  void add_stall(TimeJumps::Cause cause, uint64_t begin_ns, uint64_t work_time_ns = 0);
  bool add_time_jump(TimeJumps::Cause cause, uint64_t duration_ns, const Context& context);
  [[gnu::noinline]] ThreadSet list_threads_awaiting_wakeup() const;

  ScheduleState& state_;
  LoopPolicy& loops_;
  VirtualClock& clock_ = state_.sync.clock;
  Deadlines& deadlines_ = state_.deadlines;
  TimeJumps time_jumps_{state_.undo_log, state_.detector, state_.settings.get_max_stall_ns()};
  TimeSlices slices_{state_.undo_log, state_.settings, [this] { return loops_.locate_loop(); }};

  uint64_t slow_end_step_ = 0;
  uint64_t slow_reading_count_ = 0;
  std::optional<uint64_t> idle_work_time_ns_;  // When all threads were first blocked.

  // Only a control schedule, which is never undone, changes these three.
  TimeControl control_ = TimeControl::kNone;
  uint64_t max_reading_delay_ns_ = UINT64_MAX;
  uint64_t segments_hash_ = 0;

  // These last for one step.
  bool has_read_clock_ = false;
  bool has_polled_clock_ = false;
  uint64_t timed_access_count_ = 0;  // Since the last reading, if has_read_clock_.
  CounterProbe counter_probe_;
  ThreadSet earlier_waiters_;  // Under TimeControl::kShowStallsAfterWakeups.
};

}  // namespace heddle::runtime
