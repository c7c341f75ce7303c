// A reduction loop folds arrays into a few registers, as a checksum does. It is one basic block
// that writes no memory, and its addresses and trip count follow from the registers at its entry.
// docs/contributors/executors.md has the argument that its results can be reused.
#pragma once

#include <optional>
#include <vector>

#include "runtime/host/support/content_hash.h"
#include "runtime/host/x86/guest_code.h"
#include "runtime/host/x86/loops/affine_accumulator.h"
#include "runtime/host/x86/loops/interleaved_loop.h"

namespace heddle::runtime {

// A loop's variables are the general registers, and then the words that it loads from a constant
// address, such as a spilled bound.
inline constexpr size_t kRegisterCount = 16;
using LoopVariables = std::array<uint64_t, kRegisterCount + 4>;

// A linear function, modulo 2^64, of the variables at the start of an iteration.
struct LinearValue {
  LoopVariables factors{};
  uint64_t constant = 0;

  static LinearValue of_variable(size_t index) {
    LinearValue value;
    value.factors[index] = 1;
    return value;
  }
  bool operator==(const LinearValue&) const = default;
  // Returns *this + `factor` * `other`.
  LinearValue add_multiple(const LinearValue& other, uint64_t factor) const;
  uint64_t evaluate(const LoopVariables& variables) const;
  // Returns the change per iteration, given that of each variable.
  int64_t get_stride(const LoopVariables& strides) const {
    return static_cast<int64_t>(evaluate(strides) - constant);
  }
};

// Each iteration reads all `size` bytes at `address`. Those of consecutive iterations leave no gap.
struct ReadStream {
  LinearValue address;
  uint64_t size;
  uint8_t marks;
  bool is_operand;  // Whether the accumulators depend on the bytes.
};

// Each iteration reads some of the `size` bytes at `address`, which is the same in all iterations.
struct LookupTable {
  LinearValue address;
  uint64_t size;
};

// The loop continues while `left` and `right` satisfy the x86 condition code `condition`.
struct LoopCondition {
  LinearValue left;
  LinearValue right;
  uint8_t condition;
};

struct ReductionLoop {
  std::vector<const Instruction*> instructions;  // Without the callbacks and the branch.
  int64_t callback_count = 0;
  uint64_t exit_address = 0;
  LoopCondition condition;
  LoopVariables strides{};
  std::vector<LinearValue> loaded_addresses;  // Of the variables after the registers.
  std::vector<ReadStream> streams;
  std::vector<LookupTable> tables;

  // The other registers that an iteration passes to the next one.
  std::vector<Register> accumulators;
  std::optional<AffineAccumulator> affine_accumulator;
  std::optional<InterleavedLoop> interleaved;  // Only if several start values need a run.
  // The linear values on which the accumulators depend.
  std::vector<LinearValue> parameters;
  // Identifies the accumulators' next values as a function of the accumulators, the parameters and
  // the operand streams. Inlined copies of a loop have one hash, whichever registers they use.
  ContentHash function_hash{};

  // Returns a lower bound on the iterations that end by jumping back.
  uint64_t count_repetitions(const LoopVariables& variables) const;
};

// Returns nullopt unless the block at `address` is a reduction loop. No status flag is live there.
std::optional<ReductionLoop> find_reduction_loop(GuestCode& code, uint64_t address);

}  // namespace heddle::runtime
