// A loop whose strided accesses set no marks while it runs. The host touches their pages ahead of
// it, and marks them as ranges when it ends.
#pragma once

#include "runtime/host/shadow/strided_marks.h"
#include "runtime/host/x86/instruction.h"

namespace heddle::runtime {

// A loop runs this many iterations with marks before it calls the host.
inline constexpr int32_t kMarkedIterationCount = 32;

// What translated code and the host exchange. Only one loop runs at a time.
struct StridedLoopState {
  // The base and index registers of each pointer's operand, in the last iteration with marks.
  std::array<std::array<uint64_t, 2>, StridedAccesses::kMaxPointerCount> registers;
  uint64_t marked_iteration_count;      // Until the next call of the host.
  uint64_t unmarked_iteration_count;    // That remain of the prepared ones.
  uint64_t conditional_callback_count;  // That were paid for and have not run.
  uint64_t saved_register;              // The guest's value of StridedLoop::counter.
};

struct StridedLoop {
  // How much of an iteration has run at an exit from the loop.
  struct Progress {
    uint32_t access_count = 0;    // Of StridedAccesses::accesses.
    uint32_t callback_count = 0;  // Of the unconditional ones.
  };

  // Prepares further iterations, and sets unmarked_iteration_count. If that is 0, the loop goes on
  // with marks.
  void extend_loop(StridedLoopState& state) const;
  void end_loop(StridedLoopState& state, Progress progress) const;

  StridedAccesses accesses;
  std::vector<MemoryOperand> operands;  // One per pointer.
  Register counter = kNoRegister;       // Holds unmarked_iteration_count.
  // Per iteration.
  uint32_t unconditional_callback_count = 0;
  uint32_t max_callback_count = 0;
  // The stack pointers of the strided callbacks, relative to the one at the loop's header.
  int32_t min_stack_offset = 0;
  int32_t max_stack_offset = 0;
  // Whether the loop calls no callback, before which the compiler would have saved them.
  bool may_keep_avx512_state = true;
};

}  // namespace heddle::runtime
