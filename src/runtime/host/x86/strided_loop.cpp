#include "runtime/host/x86/strided_loop.h"

#include <algorithm>
#include <utility>

namespace heddle::runtime {

// The budget pays for the prepared iterations in advance, so it cannot end within them.
void StridedLoop::extend_loop(StridedLoopState& state) const {
  ControlBlock& block = get_control_block();
  if (!strided_marker->is_active()) {
    std::array<uint64_t, StridedAccesses::kMaxPointerCount> addresses{};
    for (size_t index = 0; index < operands.size(); ++index) {
      const MemoryOperand& operand = operands[index];
      const auto [base_value, index_value] = state.registers[index];
      addresses[index] =
          (operand.memory.base != kNoRegister ? base_value : 0) +
          (operand.memory.index != kNoRegister ? index_value * operand.memory.scale : 0) +
          (operand.is_thread_local ? block.thread_pointer : 0) + operand.memory.displacement +
          accesses.pointers[index].stride;
    }
    strided_marker->start_loop(accesses, addresses);
    state.conditional_callback_count = 0;
  }
  block.access_budget += static_cast<int64_t>(std::exchange(state.conditional_callback_count, 0));

  const uint64_t budget = std::max<int64_t>(block.access_budget, 0);
  const uint64_t stack_pointer = block.helper_context.rsp;
  const uint64_t count = strided_marker->prepare_iterations(
      max_callback_count != 0 ? budget / max_callback_count : UINT64_MAX,
      {stack_pointer + min_stack_offset - HEDDLE_RETURNED_FRAMES_SIZE,
       stack_pointer + max_stack_offset});
  block.access_budget -= static_cast<int64_t>(count * max_callback_count);
  state.conditional_callback_count = count * (max_callback_count - unconditional_callback_count);
  state.unmarked_iteration_count = count;
  if (count != 0) return;
  strided_marker->finish_loop();
  state.marked_iteration_count = uint64_t{32} * kMarkedIterationCount;
}

void StridedLoop::end_loop(StridedLoopState& state, Progress progress) const {
  get_control_block().access_budget +=
      static_cast<int64_t>(state.unmarked_iteration_count * unconditional_callback_count -
                           progress.callback_count + state.conditional_callback_count);
  strided_marker->finish_loop(state.unmarked_iteration_count, progress.access_count);
}

}  // namespace heddle::runtime
