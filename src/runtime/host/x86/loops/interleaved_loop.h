// An iteration of a hash mostly waits for the previous one, so the CPU can compute the hashes from
// several start values in the time of one. Each has a lane: a copy of the dependent instructions.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "runtime/host/x86/instruction.h"

namespace heddle::runtime {

struct LoopInstruction;

struct InterleavedLoop {
  static constexpr size_t kLaneCount = 4;

  std::vector<uint8_t> code;  // Of one iteration, without the callbacks and the branch.
  // By lane, the register that stands for each register of the original loop.
  std::array<std::array<Register, 16>, kLaneCount> registers;
};

// Returns nullopt if `body` leaves too few registers unused, or they cannot be renamed.
std::optional<InterleavedLoop> interleave_loop(std::span<const LoopInstruction> body,
                                               Register accumulator);

}  // namespace heddle::runtime
