// A block is a path through the guest's code with one entry and any number of exits. Its plan says
// which marks to set where: a callback's mark joins the marks of the access that it announces, and
// marks that the path has set already are left out.
#pragma once

#include <vector>

#include "runtime/host/x86/guest_code.h"

namespace heddle::runtime {

struct PlannedInstruction {
  const Instruction* instruction;
  // For each memory operand; for a callback, marks[0] applies to the address in rdi.
  std::array<uint8_t, 2> marks{};
  // For a branch: the path goes to its target, and the exit is the next instruction.
  bool is_branch_taken = false;
  // For a branch or jump: its target is the instruction at BlockPlan::loop_index.
  bool closes_loop = false;
  // For a guessed callback: the path has set rsi to its size.
  bool is_guess_proven = false;

  // Whether translated code cannot leave the block here.
  bool is_straight() const {
    return instruction->flow == Flow::kNext ||
           (instruction->flow == Flow::kCallback &&
            (is_guess_proven || !instruction->is_guessed_callback()));
  }
};

struct BlockPlan {
  std::vector<PlannedInstruction> instructions;
  // A loop back to the block's start is planned twice. The second copy starts at this index,
  // repeats, and omits the marks of addresses that are the same in each iteration. 0 if there is no
  // loop.
  size_t loop_index = 0;
};

BlockPlan plan_block(GuestCode& code, uint64_t address);

}  // namespace heddle::runtime
