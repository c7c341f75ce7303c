// Finds addresses that differ by a constant, by random interpretation: every unknown value is a
// random number, and linear operations are computed on those numbers. Two different expressions
// then agree with negligible probability.
#pragma once

#include <array>
#include <vector>

#include "runtime/host/x86/instruction.h"

namespace heddle::runtime {

// The sum of an unknown and a known number.
struct SymbolicValue {
  uint64_t symbol = 0;  // 0 for a constant.
  uint64_t offset = 0;

  // Equal `names` give equal values.
  static SymbolicValue make_unknown(std::initializer_list<uint64_t> names);

  SymbolicValue operator+(const SymbolicValue& other) const {
    return {symbol + other.symbol, offset + other.offset};
  }
  SymbolicValue operator*(uint64_t factor) const { return {symbol * factor, offset * factor}; }
  bool operator==(const SymbolicValue&) const = default;
};

using RegisterValues = std::array<SymbolicValue, 16>;

// The values at one point of a fragment. A `point` names another one, whose new values are unknown.
class ValueTracker {
 public:
  ValueTracker() { forget_registers(kAllState, 0); }

  const RegisterValues& get_registers() const { return registers_; }
  SymbolicValue get_value(Register reg) const {
    return reg == kNoRegister ? SymbolicValue{} : registers_[reg];
  }
  SymbolicValue get_address(const MemoryOperand& operand) const;
  StateSet find_different_registers(const ValueTracker& other) const;

  void apply_instruction(const Instruction& instruction, uint64_t point);
  void forget_registers(StateSet registers, uint64_t point);
  void forget_memory() { memory_.clear(); }
  // Keeps the values in memory that `other` has too.
  void intersect_memory(const ValueTracker& other);

 private:
  struct KnownBytes {
    SymbolicValue address;
    uint64_t size;
    SymbolicValue value;

    bool operator==(const KnownBytes&) const = default;
  };

  SymbolicValue load_value(const MemoryOperand& operand, uint64_t point);
  void forget_aliases(const MemoryOperand& operand);
  SymbolicValue compute_result(const Instruction& instruction, uint64_t point);
  uint64_t hash_inputs(const Instruction& instruction) const;

  RegisterValues registers_{};
  std::vector<KnownBytes> memory_;
};

}  // namespace heddle::runtime
