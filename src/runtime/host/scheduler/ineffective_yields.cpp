#include "runtime/host/scheduler/ineffective_yields.h"

namespace heddle::runtime {

void IneffectiveYields::start_deviation(ThreadId thread, uint32_t next_step, LoopId loop,
                                        bool includes_sleeps) {
  end_deviation();
  // TimeSlices has the even phases.
  undo_log_.modify(state_) = {.loop = {{next_step, next_step}, loop, thread, 2 * next_step + 1},
                              .is_active = true,
                              .includes_sleeps = includes_sleeps};
}

bool IneffectiveYields::ignore_yield(uint32_t next_step, uint32_t yield_count) {
  undo_log_.modify(state_).loop.steps.end = next_step;
  state_.yield_count += yield_count;
  if (state_.yield_count > max_yield_count_) end_unbounded_loop(next_step);
  return is_active();
}

void IneffectiveYields::end_unbounded_loop(uint32_t next_step) {
  undo_log_.modify(state_).loop.steps.end = next_step;
  long_loops_.push_front(undo_log_, state_.loop);
  unbounded_loops_.push_front(undo_log_, state_.loop.loop);
  state_ = {};
}

void IneffectiveYields::list_loop_steps(std::vector<LoopSteps>& loops) const {
  for (const LoopSteps& loop : long_loops_) loops.push_back(loop);
  if (is_loop_long()) loops.push_back(get_loop_without_tail());
}

LoopSteps IneffectiveYields::get_loop_without_tail() const {
  LoopSteps loop = state_.loop;
  loop.steps.end -= kKeptTailStepCount;
  return loop;
}

void IneffectiveYields::end_bounded_loop() {
  if (is_loop_long()) long_loops_.push_front(undo_log_, get_loop_without_tail());
  undo_log_.modify(state_) = {};
}

}  // namespace heddle::runtime
