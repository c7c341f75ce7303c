// The state of a schedule that all parts of the Scheduler share: the threads, what they wait for,
// and the findings. All of it that outlasts a step is in the undo log.
#pragma once

#include <optional>

#include "runtime/host/detect/detector.h"
#include "runtime/host/detect/stack_table.h"
#include "runtime/host/model/fingerprint.h"
#include "runtime/host/model/heap_reuse.h"
#include "runtime/host/scheduler/blocked_threads.h"
#include "runtime/host/scheduler/deadlines.h"
#include "runtime/host/scheduler/first_calls.h"
#include "runtime/host/scheduler/framework_phases.h"
#include "runtime/host/scheduler/leak_check.h"
#include "runtime/host/scheduler/spin_detector.h"
#include "runtime/host/scheduler/step_limits.h"

namespace heddle::runtime {

struct ScheduleProgress {
  Fingerprint steps_fingerprint;  // Without the enabled sets.
  ThreadSet last_enabled;
  uint64_t enabled_sets_hash;        // The sum over the steps at which last_enabled has changed.
  uint64_t queried_name_mask;        // As in Record.
  uint64_t batched_operation_count;  // See atomic_batches.h.
  uint64_t carried_access_count;     // Timed work before a reading that begins a step.
  int64_t live_block_count;          // The heap blocks that process 0 has in use.
  uint32_t step_count;
  uint32_t first_creation_step;
  uint32_t last_atomic_change_step;
  uint32_t sequential_step_count;  // As defined by StepLimits.
  uint32_t fused_step_count;
  uint32_t prefix_entry_count;
  uint32_t preemption_count;
  uint32_t deferred_end_step;  // Of a deferred iteration that a preemption or stall has started.
  ThreadId previous_thread;    // During a step, the running thread.
  ThreadId continued_thread;   // The last previous_thread other than the timer thread.
  bool wrote_since_lock;       // Whether a shared write followed the last lock operation.
  bool has_read_cpu_count;
  bool has_passed_step_limit;  // In a long test.
  bool has_batches;
  bool has_shared_mapping;   // See Service::kRecordSharedMapping.
  uint8_t restriction_mask;  // As in Record.
  // Whether only one thread has run since its deadline ended while other threads were working.
  bool has_interrupted_work;

  uint64_t get_fingerprint() const {
    Fingerprint fingerprint = steps_fingerprint;
    fingerprint.append_step(enabled_sets_hash);
    return fingerprint.get_value();
  }
  StepLimits::Counts get_step_counts() const {
    const auto batched_count =
        static_cast<uint32_t>(batched_operation_count / StepLimits::kBatchedOperationsPerStep);
    return {step_count - sequential_step_count, sequential_step_count + batched_count};
  }
};

enum class Ending {
  kRequest,  // The request of the previous thread: a process exit, or a service that ends it.
  kNoEnabledThread,
  kStepLimit,
  kTooLongForUndoLog,
  kFailedSpeculation,  // The schedule must run again; see StepFusion and StackHashing.
};

struct ScheduleState {
  ScheduleState(Machine& machine, UndoLog& undo_log, HappensBefore& happens_before,
                const ScheduleSettings& settings);

  ThreadId get_running_thread() const { return progress.previous_thread; }
  // Until the limit on concurrent steps.
  uint32_t get_remaining_step_count() const {
    return limits.get_remaining_step_count(progress.get_step_counts());
  }
  // Whether the current step, or between two steps the last one, is at or above switch_step_limit.
  bool has_passed_switch_steps() const { return progress.step_count > switch_step_limit; }
  bool is_timer_thread_running() const { return get_running_thread() == sync.timer_thread; }
  Detector::Accessor get_accessor(ThreadId thread) const {
    return {thread, sync.happens_before.get_time(thread), sync.unfinished_threads.has_one_member()};
  }

  // Recomputes `enabled` and `waiting`.
  void update_candidates();
  // Ends the schedule as if `thread` had made `request`.
  [[gnu::noinline]] void end_schedule(ThreadId thread, const Request& request);
  // Returns the index in `call_stacks` of the running thread's stack at `context`.
  uint32_t intern_call_stack(const Context& context) {
    return stacks.find_stack_index(get_running_thread(), context);
  }
  // As DeviationOffers::append_offer, under the rule of FirstCalls, for the running thread's call
  // at `context`. Before step 0, and in a test framework's start and end, it offers nothing.
  [[gnu::noinline]] std::optional<uint32_t> offer_at_first_call(ChoiceKind kind,
                                                                const Context& context,
                                                                uint32_t count = 1);

  const ScheduleSettings settings;
  const StepLimits limits;
  bool is_detecting = settings.race_check;
  uint32_t switch_step_limit = settings.get_switch_step_limit();  // Batches lower it.
  UndoLog& undo_log;
  SyncState sync;
  ProcessTable& processes = sync.processes;
  ProcessMemory& process_memory = sync.process_memory;
  Detector detector;
  StackReader& stacks = detector.get_stack_reader();  // Its indexes are the LoopId values.
  const StackTable& call_stacks = stacks.get_table();
  HeapReuse heap_reuse{sync};
  FirstCalls first_calls{undo_log};
  FrameworkPhases framework_phases{sync, stacks};
  LeakCheck leak_check{*this};

  ScheduleProgress progress{};
  uint64_t approached_limits = 0;  // A mask of runtime_api::Limit values.
  uint64_t step_hook_address = 0;  // From Service::kSetStepHook.
  SuspendedThreads threads{};

  // An unfinished thread is enabled unless it spins, or is blocked and not due.
  BlockedThreads blocked{sync, threads};
  SpinDetector spins{sync, settings.max_loop_iterations};
  Deadlines deadlines{undo_log, sync.clock};

  // These last for one step. The sets are those of the last call of update_candidates.
  ThreadSet enabled;
  ThreadSet waiting;               // Blocked, with a deadline in the future.
  bool is_first_creation = false;  // Whether the step creates thread 1.
  bool is_step_fused = false;      // If so, the stack of the running thread is unknown.
  std::optional<Ending> ending;
};

}  // namespace heddle::runtime
