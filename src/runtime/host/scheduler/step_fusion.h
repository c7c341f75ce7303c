// Executes the iterations of a tight loop over atomic operations as one memoized segment.
// docs/contributors/executors.md has the argument that this changes no record.
//
// After two equal iterations, the Machine runs the next ones at once. The rules for loops and time
// still see each of those **fused** steps, but the memory model sees none, the detector sees their
// joint accesses, and the spin detector gets their visits without a search. One more equal
// iteration of single steps then **confirms** them, and brings all that state up to date.
//
// If anything else happens before that, or if a rule needs the stack at a fused step, the schedule
// ends with Ending::kFailedSpeculation and must run again. So the estimates of how many steps can
// be fused affect only the cost.
#pragma once

#include "runtime/host/scheduler/time_policy.h"

namespace heddle::runtime {

class StepFusion {
 public:
  StepFusion(ScheduleState& state, LoopPolicy& loops, TimePolicy& time)
      : state_(state), loops_(loops), time_(time) {}

  bool is_in_loop() const { return phase_ != Phase::kSearching; }
  bool is_unconfirmed() const { return phase_ >= Phase::kFusing; }

  // Call this before each default step while is_in_loop holds. Returns whether the step is fused.
  // No prefix entry or limit lies within the next `max_step_count` steps.
  bool begin_step(ThreadId thread, uint32_t max_step_count);
  // The fused steps that remain, and the effects of the next one.
  uint32_t get_fused_step_count() const { return remaining_step_count_; }
  void apply_fused_step();
  // Has the effects of up to `max_count` calls of that function, if those only raise counters. The
  // caller must then count the steps. Returns their number.
  uint32_t skip_fused_steps(uint32_t max_count);
  // Call this after each other default step, with ThreadRunner::get_only_segment.
  void end_step(ThreadId thread, const SegmentResult* segment) {
    is_in_loop() ? compare_step(segment) : search_loop(thread);
  }

  // Call this before any step other than a default one.
  void leave_loop() {
    if (is_in_loop()) abandon_loop();
  }
  [[gnu::noinline]] void end_schedule();
  void resume_after_rollback();

 private:
  enum class Phase {
    kSearching,
    kRecording,  // The first iteration.
    kComparing,  // The second one.
    kReady,      // Later ones.
    kFusing,
    kConfirming,
  };
  // Element N is for a period of N + 1 steps.
  using PeriodVector [[gnu::vector_size(4 * kMaxFusedPeriod), gnu::aligned(8)]] = int32_t;

  // How fusion has fared in the loops with one hash.
  struct LoopHistory {
    uint32_t success_count;
    uint32_t failure_count;
  };

  // A loop is recorded after this many steps that repeat a site.
  static constexpr int32_t kMinRepeatedStepCount = 12;

  void search_loop(ThreadId thread) {
    const auto& [request, context, object] = state_.threads[thread];
    const auto site =
        static_cast<int32_t>(combine_hashes(context.rip + request.object, context.rsp));
    repeated_step_counts_ = (repeated_step_counts_ + 1) & (recent_sites_ == site);
    recent_sites_ =
        __builtin_shufflevector(recent_sites_, PeriodVector{site}, 8, 0, 1, 2, 3, 4, 5, 6);
    const int periods = _mm256_movemask_ps(__m256(repeated_step_counts_ >= kMinRepeatedStepCount));
    if (periods != 0) [[unlikely]] {
      enter_loop(thread, std::countr_zero(static_cast<unsigned>(periods)) + 1);
    }
  }

  void enter_loop(ThreadId thread, uint32_t period);
  void abandon_loop();
  void compare_step(const SegmentResult* segment);
  void finish_iteration();
  LoopStep::Site get_current_site() const;
  bool can_fuse_operation(const SuspendedThread& suspended) const;
  bool can_fuse_step(const LoopStep& step, const SegmentResult& segment) const;
  // Returns 0 if too few steps can be fused.
  uint32_t choose_step_count(uint32_t max_step_count) const;
  // Returns false if the arrivals can be compared neither by registers nor by stacks.
  bool choose_comparison();
  bool start_fusion(uint32_t max_step_count);
  void move_to_position(uint32_t position);

  ScheduleState& state_;
  LoopPolicy& loops_;
  TimePolicy& time_;

  // None of this state is in the undo log. It either affects only the cost, or ends at a rollback.
  PeriodVector recent_sites_{};  // Of the last arrivals, the latest first.
  PeriodVector repeated_step_counts_{};
  std::array<LoopHistory, 256> histories_{};
  // Of the loop that each thread has fused last.
  std::array<LoopHistory*, kMaxThreadCount> histories_by_thread_{};
  uint32_t failed_run_count_ = 0;  // Of the current schedule.

  // These describe the current loop.
  Phase phase_ = Phase::kSearching;
  ThreadId thread_ = 0;
  LoopHistory* history_ = nullptr;
  FusionPlan plan_{};
  std::array<SegmentResult, kMaxFusedPeriod> segments_;  // Only their values are valid.
  std::array<SyncObject*, kMaxFusedPeriod> objects_{};
  uint32_t position_ = 0;  // Of the next step in the iteration.
  Request request_;        // Of the current step.
  uint32_t remaining_step_count_ = 0;
  bool is_last_fusion_ = false;  // Whether the loop ends soon after the fused steps.
};

}  // namespace heddle::runtime
