// Records the ControlPlan of a schedule, and lets a control schedule follow such a plan. Only
// Mode::kReplay uses this class, so its state is not in the undo log.
#pragma once

#include <tsl/robin_map.h>

#include <array>
#include <deque>
#include <span>

#include "runtime/host/scheduler/scheduler.h"

namespace heddle::runtime {

class ControlTracker {
 public:
  // The arguments must outlive this object. No step of `scheduler` may have run.
  ControlTracker(Scheduler& scheduler, const runtime_api::ControlPlan& followed_plan);

  // Call these three for each step, the last one after Scheduler::execute_step. The first returns
  // the entries of `followed_plan` that belong to the step, with their original step numbers.
  std::span<const PrefixEntry> begin_step(const StepOptions& options);
  void record_chosen_thread(ThreadId thread);
  void end_step(std::span<const PrefixEntry> prefix_entries);

  // The entries of `followed_plan` at `planned_step` are impossible.
  void record_missed_entries(uint32_t planned_step) {
    first_missed_step_ = std::min(first_missed_step_, planned_step);
  }

  // Sets the control_plan and control_conformance of `result`.
  void describe_schedule(runtime_api::ScheduleResult& result) const;

 private:
  using StepIdentity = runtime_api::StepIdentity;

  struct ExecutedStep {
    StepIdentity identity;
    uint32_t index;
    ThreadId thread;
  };

  void record_clock_lead(ThreadId thread);
  void record_stall_history(ThreadId timer_thread);
  void record_segments(ThreadId thread);
  void add_recent_step(std::deque<ExecutedStep>& steps) const;
  StepIdentity identify_next_step(ThreadId thread) const;
  uint64_t get_step_count(uint64_t site_hash) const;
  bool has_executed(const StepIdentity& step) const {
    return get_step_count(step.site_hash) >= step.ordinal;
  }

  Scheduler& scheduler_;
  TimePolicy& time_ = scheduler_.get_time_policy();
  const runtime_api::ControlPlan& followed_plan_;
  std::vector<StepIdentity> pending_default_steps_;  // An element is cleared when it is reached.
  uint32_t first_missed_step_ = runtime_api::ControlPlan::kNoStep;
  uint64_t segments_hash_ = 0;  // As in runtime_api::ControlConformance.
  ThreadSet threads_at_lock_;   // Those whose last hashed segment ends at a lock, after a stall.

  runtime_api::ControlPlan recorded_plan_;
  bool is_recording_ = true;  // Until a check has failed.
  tsl::robin_map<uint64_t, uint64_t> step_counts_by_site_hash_;
  // By address, the only thread that has used the object, or ThreadSet::kEnd if several have.
  tsl::robin_map<uint64_t, ThreadId, AddressHash> object_users_;
  std::array<StepIdentity, kMaxThreadCount> last_steps_;
  std::array<StepIdentity, kMaxThreadCount> last_shared_reads_;
  // These have the latest step first.
  tsl::robin_map<ThreadId, std::deque<ExecutedStep>> recent_steps_by_thread_;
  std::deque<ExecutedStep> recent_readings_;

  // These last for one step.
  ThreadId default_thread_ = 0;
  bool is_wakeup_choice_ = false;
  StepIdentity default_step_;
  ThreadSet runnable_threads_;
  uint64_t earlier_long_jump_count_ = 0;
  uint64_t earlier_time_ns_ = 0;
  uint64_t earlier_cpu_time_ns_ = 0;  // Of the step's thread. Only its readings advance it.
};

}  // namespace heddle::runtime
