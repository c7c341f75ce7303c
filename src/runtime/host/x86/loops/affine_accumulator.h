// Sums and multiplicative hashes are affine in their start value, or in all but its low bits. One
// run then gives the result for every start value with those bits.
#pragma once

#include <optional>
#include <span>

#include "runtime/host/x86/instruction.h"

namespace heddle::runtime {

struct LoopInstruction;

// If a number without a bit of `low_mask` is added to the accumulator before an iteration, the
// accumulator after it changes by a constant factor times that number, within `value_mask`.
struct AffineAccumulator {
  uint64_t low_mask;
  uint64_t value_mask;

  // Returns the accumulator after `iteration_count` iterations from `start`. `low_result` is that
  // from `start & low_mask`.
  uint64_t extend_result(uint64_t low_result, uint64_t start, uint64_t factor,
                         uint64_t iteration_count) const;
};

// `accumulator` must be the only one of the reduction loop with `body`.
std::optional<AffineAccumulator> find_affine_accumulator(std::span<const LoopInstruction> body,
                                                         Register accumulator);

}  // namespace heddle::runtime
