// The rules of docs/users/semantics.md: which threads are enabled, and what a step does. All
// executors share this class and differ only in their Machine. Each heuristic is a class of its
// own, which this one informs of events and consults for the next step.
//
// All state that outlasts a step is in the undo log.
#pragma once

#include <array>
#include <optional>
#include <utility>

#include "runtime/host/detect/detector.h"
#include "runtime/host/detect/stack_table.h"
#include "runtime/host/model/heap_reuse.h"
#include "runtime/host/scheduler/blocked_threads.h"
#include "runtime/host/scheduler/deadlines.h"
#include "runtime/host/scheduler/fairness.h"
#include "runtime/host/scheduler/fingerprint.h"
#include "runtime/host/scheduler/first_calls.h"
#include "runtime/host/scheduler/ineffective_yields.h"
#include "runtime/host/scheduler/polling_loops.h"
#include "runtime/host/scheduler/restricted_loops.h"
#include "runtime/host/scheduler/slice_extensions.h"
#include "runtime/host/scheduler/spin_detector.h"
#include "runtime/host/scheduler/starvation_check.h"
#include "runtime/host/scheduler/step_limits.h"
#include "runtime/host/scheduler/throw_sites.h"
#include "runtime/host/scheduler/time_jumps.h"
#include "runtime/host/scheduler/time_slices.h"
#include "runtime/host/shadow/access_union.h"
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
  struct Progress {
    Fingerprint steps_fingerprint;  // Without the enabled sets.
    ThreadSet last_enabled;
    uint64_t enabled_sets_hash;  // The sum over the steps at which last_enabled has changed.
    uint64_t queried_name_mask;  // As in Record.
    uint32_t step_count;
    uint32_t sequential_step_count;  // As defined by StepLimits.
    uint32_t prefix_entry_count;
    uint32_t preemption_count;
    uint32_t deferred_end_step;  // Of a deferred iteration that a preemption or stall has started.
    ThreadId previous_thread;
    bool wrote_since_lock;  // Whether a shared write followed the last lock operation.
    // Whether only one thread has run since its deadline ended while other threads were working.
    bool has_interrupted_work;
    // Whether a loop that may be finite has been interrupted, or denied its ineffective yields.
    bool has_limited_loop;

    uint64_t get_fingerprint() const {
      Fingerprint fingerprint = steps_fingerprint;
      fingerprint.append_step(enabled_sets_hash);
      return fingerprint.get_value();
    }
    StepLimits::Counts get_step_counts() const {
      return {step_count - sequential_step_count, sequential_step_count};
    }
  };

  enum class Ending {
    kRequest,  // The request of the previous thread: a process exit, or a service that ends it.
    kNoEnabledThread,
    kStepLimit,
    kTooLongForUndoLog,
  };

  Scheduler(Machine& machine, UndoLog& undo_log, HappensBefore& happens_before,
            const ScheduleSettings& settings);

  // Makes this a control schedule. Call it before start_main.
  void set_time_control(runtime_api::TimeControl control);
  bool is_control_schedule() const { return time_control_ != runtime_api::TimeControl::kNone; }
  runtime_api::TimeControl get_time_control() const { return time_control_; }
  bool shows_stalls_early() const {
    return time_control_ == runtime_api::TimeControl::kShowStallsEarly ||
           time_control_ == runtime_api::TimeControl::kAdvanceStalledClocks;
  }
  void set_clock_lead(const runtime_api::ClockLead& lead) { deadlines_.set_clock_lead(lead); }
  void raise_clock_offset(ThreadId thread, uint64_t offset_ns);
  void set_max_reading_delay(uint64_t delay_ns) { max_reading_delay_ns_ = delay_ns; }
  uint64_t find_longest_stall_ns() const {
    return deadlines_.find_longest_stall_ns(sync_.unfinished_threads);
  }
  // In a control schedule, returns a hash of the end addresses and the accessed addresses of the
  // segments since the last call.
  uint64_t take_segments_hash() { return std::exchange(segments_hash_, 0); }
  const ThreadSet& get_due_threads() const { return deadlines_.get_due_threads(); }
  // In a control schedule, all threads from now on read at least the deadline of the waiting
  // `thread`. No wait ends by that.
  void show_deadline(ThreadId thread);
  // Runs main from `context` to its first visible operation.
  void start_main(const Context& context);

  // Call these two alternately, until prepare_step returns null.
  const StepOptions* prepare_step();
  runtime_api::Step execute_step(ThreadId thread);
  // Call this before execute_step, and after the offer of stalls, if the step has forced
  // `deviations`. No step offers SliceExtensions by itself: restrict_switch_points adds them.
  void take_slice_extension(std::span<const PrefixEntry> deviations);
  // Of the last step on a 16-byte object, without its step_index.
  const runtime_api::HighWords& get_high_words() const { return high_words_; }

  // After a rollback of the undo log to a position before a call of prepare_step.
  void resume_after_rollback();

  // For a helper that the running segment has called.
  void report_watched_access(AccessKind kind, AddressRange range, const Context& context);
  // The running segment reads the virtual time at `context`.
  uint64_t read_timestamp_counter_ns(const Context& context);

  // Removes from `result` the switch points that the heuristics exclude, lists the loops at
  // which they have removed choices, and adds the children of SliceExtensions.
  void restrict_switch_points(runtime_api::ScheduleResult& result) const;

  const TimeJumps& get_time_jumps() const { return time_jumps_; }
  bool has_slice_extension() const { return extensions_.has_extension(); }
  const StackTable& get_call_stacks() const { return call_stacks_; }
  const ThrowSites& get_throw_sites() const { return throw_sites_; }
  bool has_ended() const { return ending_.has_value(); }
  Ending get_ending() const { return *ending_; }
  const Progress& get_progress() const { return progress_; }
  // A mask of the runtime_api::Limit values that the scheduler enforces.
  uint8_t list_approached_limits() const;
  const StepLimits& get_step_limits() const { return limits_; }
  const SyncState& get_sync_state() const { return sync_; }
  const SuspendedThread& get_thread(ThreadId thread) const { return threads_[thread]; }
  const runtime_api::Stack& get_thread_stack(ThreadId thread) const {
    return call_stacks_.get_stack(stacks_.find_stack_index(thread, threads_[thread].context));
  }
  const SpinDetector& get_spin_detector() const { return spins_; }
  const PollingLoops& get_polling_loops() const { return polling_loops_; }
  DeviationOffers& get_deviations() { return sync_.deviations; }
  // The deviations that run_sequential_steps has found. They are children of the root.
  std::vector<SwitchPointSpan>& get_sequential_spans() { return sequential_spans_; }
  Detector& get_detector() { return detector_; }
  const Detector& get_detector() const { return detector_; }
  const ScheduleSettings& get_settings() const { return settings_; }

 private:
  // In scheduler_choices.cpp.
  void update_candidates();
  bool enable_some_thread();
  bool advance_spinning_threads(bool is_limited);
  ThreadSet select_fair_threads();
  ThreadSet list_spurious_wakeups() const;

  // In scheduler.cpp.
  uint64_t count_deviations();
  void choose_waiter(ThreadId waiter);
  bool switch_threads(ThreadId thread);
  Word execute_operation(ThreadId thread, runtime_api::Step* step);
  Word interrupt_wait(Operation& operation);
  void add_thread(ThreadId parent, ThreadId child);
  void run_thread(ThreadId thread, Word reply);
  bool run_segments(ThreadId thread, Word reply);
  const SegmentResult& join_parts(ThreadId thread, const SegmentResult& first_part);
  void check_service_loop(ThreadId thread, uint64_t service_count, bool has_shared_write);
  void end_schedule(ThreadId thread, const Request& request);
  Detector::Accessor get_accessor(ThreadId thread) const;
  // Returns null if `thread` has ended.
  const Context* find_context(ThreadId thread) const;

  // In scheduler_loops.cpp. These apply to the running thread.
  void note_step(const Operation& operation, Word old_state, Word reply);
  void note_segment(const SegmentResult& segment);
  void limit_waiting_loop();
  void note_arrival();
  // Returns whether it has enabled a thread.
  bool resume_loops_before_relock(const ThreadSet& waiters);
  void note_yield(Fairness::Yield kind);
  void force_yield(Fairness::Yield kind);
  void offer_ineffective_yields();
  void offer_ineffective_sleeps();
  void offer_ineffective_loop(LoopId loop, bool includes_sleeps);
  SliceExtensions::Interruption describe_interruption(ThreadId thread) const;
  void record_step_site(ThreadId thread);
  LoopId locate_loop();
  // Returns an index of call_stacks_.
  uint32_t intern_call_stack(const Context& context);

  // In scheduler_time.cpp.
  void start_wait(ThreadId thread);
  void end_wait(ThreadId thread);
  // These six apply to the running thread.
  bool offer_timer_delay(uint64_t deadline_ns, const Context& context);
  Word read_program_clock(const Context& context, bool can_begin_step = true);
  uint64_t read_clock_ns(bool is_equal = false);
  void stall_until_deadline(TimeJumps::Cause cause);
  void add_stall(TimeJumps::Cause cause, uint64_t begin_ns, uint64_t work_time_ns = 0);
  bool add_time_jump(TimeJumps::Cause cause, uint64_t duration_ns, const Context& context);
  ThreadSet list_threads_awaiting_wakeup() const;
  ThreadSet update_period();
  void note_sliced_step(const Operation& operation, bool is_repeated_use, bool is_changed);

  // In scheduler_signals.cpp.
  Interruption interrupt_thread(ThreadId thread, uint64_t request_address, uint64_t entry_address);

  // In scheduler_mappings.cpp. Executes a service on the pages of a mapping.
  void execute_mapping_service(ThreadId thread);
  // Adds `distance` to the objects of pending operations at `old_addresses`.
  void move_pending_objects(AddressRange old_addresses, uint64_t distance);

  // In scheduler_services.cpp. Returns nothing if the thread does not continue.
  std::optional<Word> execute_service(ThreadId thread);
  // As DeviationOffers::append_offer, under the rule of FirstCalls, for the running thread's call
  // at `context`. Before step 0, it offers nothing.
  std::optional<uint32_t> offer_at_first_call(ChoiceKind kind, const Context& context,
                                              uint32_t count = 1);

  const ScheduleSettings settings_;
  bool is_detecting_ = settings_.race_check;
  const StepLimits limits_{settings_};
  UndoLog& undo_log_;
  SyncState sync_;
  Detector detector_{undo_log_, sync_.happens_before,
                     [this](ThreadId thread) { return find_context(thread); }, sync_.machine};
  HeapReuse heap_reuse_{sync_};

  Progress progress_{};
  SuspendedThreads threads_{};
  BlockedThreads blocked_{sync_, threads_};
  Deadlines deadlines_{undo_log_, sync_.clock};
  TimeJumps time_jumps_{undo_log_, detector_, settings_.get_max_stall_ns()};
  runtime_api::TimeControl time_control_ = runtime_api::TimeControl::kNone;
  // Only a control schedule, which is never undone, changes these two.
  uint64_t max_reading_delay_ns_ = UINT64_MAX;
  uint64_t segments_hash_ = 0;

  SpinDetector spins_{sync_, settings_.max_loop_iterations};
  Fairness fairness_{undo_log_};
  StarvationCheck starvation_check_{undo_log_, settings_.max_loop_iterations};
  PollingLoops polling_loops_{undo_log_, settings_, [this] { return locate_loop(); }};
  TimeSlices slices_{undo_log_, settings_, [this] { return locate_loop(); }};
  SliceExtensions extensions_{undo_log_, settings_.max_steps};
  IneffectiveYields ineffective_yields_{undo_log_, settings_};
  RestrictedLoops restricted_loops_{undo_log_};
  StepSites step_sites_{settings_.max_loop_iterations};
  StackReader& stacks_ = detector_.get_stack_reader();  // Its indexes are the LoopId values.
  const StackTable& call_stacks_ = stacks_.get_table();
  FirstCalls first_calls_{undo_log_};
  ThrowSites throw_sites_{undo_log_};

  StepRange waiting_loop_steps_{};  // The latest steps in which threads only polled.
  ThreadSet program_yielders_;      // The threads that have ever yielded by themselves.
  ThreadSet forced_yielders_;       // The threads whose last yield was forced by a heuristic.
  uint64_t spurious_wakeup_count_ = 0;
  uint64_t approached_limits_ = 0;
  uint32_t unlogged_sequential_step_count_ = 0;  // Constant once the undo log has started.

  // These last for one step. The sets are those of the last call of update_candidates.
  ThreadSet enabled_;
  ThreadSet waiting_;  // Blocked, with a deadline in the future.
  StepOptions options_;
  bool is_sequential_step_ = false;
  std::vector<SwitchPointSpan> sequential_spans_;
  bool is_first_creation_ = false;  // Whether the step creates thread 1.
  bool has_read_clock_ = false;
  bool polls_clock_ = false;  // If so, the step yields.
  uint64_t service_loop_state_hash_ = 0;
  SegmentResult joined_segment_;
  AccessUnion joined_accesses_;
  runtime_api::HighWords high_words_;
  std::optional<Ending> ending_;
};

}  // namespace heddle::runtime
