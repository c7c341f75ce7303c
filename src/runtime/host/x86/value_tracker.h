// Finds equal addresses in straight-line code by random interpretation: every unknown value is a
// random number, and linear operations are computed on those numbers. Two different expressions
// then agree with negligible probability.
#pragma once

#include <array>
#include <vector>

#include "runtime/host/x86/instruction.h"

namespace heddle::runtime {

class ValueTracker {
 public:
  ValueTracker();

  uint64_t get_value(Register reg) const { return reg == kNoRegister ? 0 : registers_[reg]; }
  uint64_t get_address(const MemoryOperand& operand) const;
  void apply_instruction(const Instruction& instruction);

  // Forgets all that differs from `earlier`: the result holds after any number of repetitions of
  // the code between the two.
  void widen_against(const ValueTracker& earlier);

 private:
  struct KnownBytes {
    uint64_t address;
    uint64_t size;
    uint64_t value;
  };

  uint64_t create_unknown();
  uint64_t load_value(const MemoryOperand& operand);
  void forget_aliases(const MemoryOperand& operand);
  uint64_t compute_result(const Instruction& instruction);

  uint64_t unknown_count_ = 0;
  std::array<uint64_t, 16> registers_{};
  uint64_t thread_pointer_ = 0;
  std::vector<KnownBytes> memory_;
};

}  // namespace heddle::runtime
