// The rules of docs/semantics.md: which threads are enabled, and what a step does. All executors
// share this class and differ only in their Machine.
#pragma once

#include <array>
#include <optional>

#include "runtime/host/detect/detector.h"
#include "runtime/host/model/heap_reuse.h"
#include "runtime/host/scheduler/fairness.h"
#include "runtime/host/scheduler/polling_loops.h"
#include "runtime/host/scheduler/spin_detector.h"
#include "runtime/host/scheduler/timeout_deferral.h"
#include "runtime_api/messages.h"

namespace heddle::runtime {

// The possibilities for one step.
struct StepOptions {
  ThreadSet enabled;
  ThreadId default_thread = 0;
  bool is_preemptive = false;  // Whether any other thread would be a preemption.
  bool may_defer_timeouts = false;
  ThreadSet stalls;  // The threads that may run the step as a ChoiceKind::kStall.
};

class Scheduler {
 public:
  // A thread between two steps.
  struct SuspendedThread {
    Request request;
    Context context;
    SyncObject* object;
  };

  struct Progress {
    uint64_t fingerprint;
    uint64_t step_limit;
    uint32_t step_count;
    uint32_t prefix_entry_count;
    uint32_t preemption_count;
    ThreadId previous_thread;
    uint32_t spurious_event_count;
    uint32_t starvation_check_end;  // The step after the last check for starved threads.
    bool fairness_excluded_choice;
    bool wrote_since_lock;  // Whether a shared write followed the last lock operation.
  };

  enum class Ending {
    kRequest,  // The request of the previous thread: a process exit, or a service that ends it.
    kNoEnabledThread,
    kStepLimit,
  };

  Scheduler(Machine& machine, UndoLog& undo_log, HappensBefore& happens_before,
            const ScheduleSettings& settings);

  // Runs main from `context` to its first visible operation.
  void start_main(const Context& context);

  // Call these two alternately, until prepare_step returns null.
  const StepOptions* prepare_step();
  runtime_api::Step execute_step(ThreadId thread);
  // Of the last step on a 16-byte object, without its step_index.
  const runtime_api::HighWords& get_high_words() const { return high_words_; }

  // After a rollback of the undo log to a position before a call of prepare_step.
  void resume_after_rollback();

  // Steps that run while this is set reach no detector.
  void suspend_detection(bool is_suspended) {
    is_detecting_ = settings_.race_check && !is_suspended;
  }

  // For a helper that the running segment has called.
  void report_watched_access(AccessKind kind, AddressRange range, const Context& context);
  // The running thread reads the virtual time.
  uint64_t read_clock_ns();

  bool has_ended() const { return ending_.has_value(); }
  Ending get_ending() const { return *ending_; }
  const Progress& get_progress() const { return progress_; }
  const SyncState& get_sync_state() const { return sync_; }
  const SuspendedThread& get_thread(ThreadId thread) const { return threads_[thread]; }
  const ThreadSet& get_spinning_threads() const { return spins_.get_spinning_threads(); }
  const PollingLoops& get_polling_loops() const { return polling_loops_; }
  DeviationOffers& get_deviations() { return sync_.deviations; }
  Detector& get_detector() { return detector_; }
  const Detector& get_detector() const { return detector_; }
  const ScheduleSettings& get_settings() const { return settings_; }

 private:
  // The unfinished threads that are not spinning, by what their next operation would do.
  struct Candidates {
    ThreadSet ready;
    ThreadSet timing_out;
    ThreadSet waking_spuriously;
  };

  // In scheduler_choices.cpp.
  Candidates list_candidates();
  bool advance_spinning_threads(const Candidates& candidates, bool is_limited);
  void add_deferring_choices(const Candidates& candidates, const ThreadSet& schedulable);
  void defer_timeouts(ThreadId chosen_thread);
  uint64_t get_deadline_ns(ThreadId waiter) const { return threads_[waiter].request.operand; }
  bool is_ready(ThreadId thread);
  ThreadId find_earliest_deadline(const ThreadSet& threads) const;

  // In scheduler.cpp.
  void count_deviations();
  void choose_waiter(ThreadId waiter);
  Word execute_operation(ThreadId thread, runtime_api::Step* step);
  Word interrupt_wait(Operation& operation);
  void note_step(const Operation& operation, Word old_state, Word reply);
  void add_thread(ThreadId parent, ThreadId child);
  void run_thread(ThreadId thread, Word reply);
  void suspend_thread(ThreadId thread);
  void end_schedule(ThreadId thread, const Request& request);
  Detector::Accessor get_accessor(ThreadId thread) const;
  // Returns null if `thread` has ended.
  const Context* find_context(ThreadId thread) const;

  // In scheduler_services.cpp. Returns nothing if the thread does not continue.
  std::optional<Word> execute_service(ThreadId thread);

  const ScheduleSettings settings_;
  bool is_detecting_ = settings_.race_check;
  UndoLog& undo_log_;
  SyncState sync_;
  Detector detector_{undo_log_, sync_.happens_before,
                     [this](ThreadId thread) { return find_context(thread); },
                     std::bind_front(&Machine::load_stack, &sync_.machine)};
  HeapReuse heap_reuse_{sync_};
  Fairness fairness_{undo_log_};
  PollingLoops polling_loops_{undo_log_, settings_.max_steps};
  SpinDetector spins_{sync_};
  TimeoutDeferral deferral_{sync_, polling_loops_, settings_.max_steps};

  Progress progress_{};
  ThreadSet blocking_threads_;  // Those whose next operation may block.
  std::array<SuspendedThread, kMaxThreadCount> threads_{};
  StepOptions options_;
  // If options_.may_defer_timeouts: the choices that do, and the waiters that could time out.
  ThreadSet deferring_choices_;
  ThreadSet deferrable_waiters_;
  runtime_api::HighWords high_words_;
  std::optional<Ending> ending_;
};

}  // namespace heddle::runtime
