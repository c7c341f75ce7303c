// The deviation in which a thread's yields have no effect until another thread runs, so that a
// bounded loop that yields runs to its end. If the deviation is taken at a sleep or a short timed
// wait, the thread's sleeps and short timed waits end at once too, which stalls the other threads.
//
// The loop may be unbounded. The deviation therefore ends after a limited number of yields, and is
// then not offered again for that loop.
#pragma once

#include <algorithm>

#include "runtime/host/scheduler/repeated_steps.h"
#include "runtime/host/support/undo_list.h"
#include "search/schedule/settings.h"

namespace heddle::runtime {

// All functions apply to the thread of the current step.
class IneffectiveYields {
 public:
  // The limit is max_steps / kYieldDivisor yields, of which a sleep uses kYieldsPerSleep. It
  // allows at least max_loop_iterations sleeps.
  static constexpr uint32_t kYieldDivisor = 60;
  static constexpr uint32_t kYieldsPerSleep = 16;
  // In a loop with more steps, the repeated ones before the last kKeptTailStepCount are no switch
  // points.
  static constexpr uint32_t kMaxExactStepCount = 128;
  static constexpr uint32_t kKeptTailStepCount = 8;

  IneffectiveYields(UndoLog& undo_log, const ScheduleSettings& settings)
      : undo_log_(undo_log),
        max_yield_count_(
            std::max<uint64_t>(settings.max_steps / kYieldDivisor,
                               uint64_t{settings.max_loop_iterations} * kYieldsPerSleep)) {}

  bool is_active() const { return state_.is_active; }
  bool includes_sleeps() const { return state_.includes_sleeps; }
  bool is_unbounded(LoopId loop) const { return unbounded_loops_.contains(loop); }

  // The deviation applies from `next_step` on.
  void start_deviation(ThreadId thread, uint32_t next_step, LoopId loop, bool includes_sleeps);
  // A yield precedes `next_step`. Returns false, and ends the deviation, if it passes the limit.
  bool ignore_yield(uint32_t next_step, uint32_t yield_count = 1);
  // Another thread runs the next step.
  void end_deviation() {
    if (is_active()) end_bounded_loop();
  }
  void end_unbounded_loop(uint32_t next_step);

  void list_loop_steps(std::vector<LoopSteps>& loops) const;

 private:
  struct alignas(8) State {
    LoopSteps loop;  // Up to the last yield.
    uint32_t yield_count;
    bool is_active;
    bool includes_sleeps;
  };

  bool is_loop_long() const {
    return state_.loop.steps.end - state_.loop.steps.begin > kMaxExactStepCount;
  }
  LoopSteps get_loop_without_tail() const;
  void end_bounded_loop();

  UndoLog& undo_log_;
  const uint64_t max_yield_count_;
  State state_{};
  UndoList<LoopSteps> long_loops_;
  UndoList<LoopId> unbounded_loops_;
};

}  // namespace heddle::runtime
