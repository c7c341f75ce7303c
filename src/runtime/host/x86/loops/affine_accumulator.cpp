#include "runtime/host/x86/loops/affine_accumulator.h"

#include <algorithm>
#include <bit>

#include "runtime/host/shadow/access_set.h"
#include "runtime/host/x86/loops/loop_instruction.h"

namespace heddle::runtime {
namespace {

// With more bits, few start values would share a result.
constexpr uint32_t kMaxLowBitCount = 8;

// How a value changes if a number D without low bits is added to the accumulator.
struct Dependence {
  enum Kind : uint8_t {
    kInvariant,  // Not at all, and it is the same in each iteration.
    kNone,       // Not at all.
    kAffine,     // Its low `bit_count` bits change by D times an invariant factor.
    kOther,
  };

  Kind kind = kInvariant;
  uint32_t bit_count = 64;  // Its other bits are 0.
};

class DependenceAnalysis {
 public:
  // The accumulator is taken to have `width` bits.
  DependenceAnalysis(std::span<const LoopInstruction> body, Register accumulator, uint32_t width) {
    for (const LoopInstruction& instruction : body) {
      set_registers(instruction.summary->changes, {Dependence::kNone});
    }
    registers_[accumulator] = {Dependence::kAffine, width};
    for (const LoopInstruction& instruction : body) {
      const Instruction& summary = *instruction.summary;
      if (summary.flow != Flow::kNext) {
        set_registers(summary.changes, {Dependence::kNone});
      } else if (const std::optional<Dependence> result = find_result(instruction)) {
        set_registers(summary.changes, *result);
      } else {
        set_registers(summary.changes,
                      {is_independent(summary) ? Dependence::kNone : Dependence::kOther});
      }
    }
  }

  const Dependence& get_dependence(Register reg) const { return registers_[reg]; }
  uint32_t get_low_bit_count() const { return low_bit_count_; }

 private:
  void set_registers(StateSet state, Dependence dependence) {
    for_each_bit(state & UINT16_MAX, [&](uint64_t index) { registers_[index] = dependence; });
  }

  // The flags are not tracked.
  bool is_independent(const Instruction& instruction) const {
    bool result = (instruction.uses & kAllFlags) == 0;
    for_each_bit(instruction.uses & UINT16_MAX,
                 [&](uint64_t index) { result &= registers_[index].kind <= Dependence::kNone; });
    return result;
  }

  // For an operation with `width` bits.
  Dependence read_register(Register reg, uint32_t width) const {
    if (reg == kNoRegister) return {Dependence::kInvariant, 0};
    const Dependence& value = registers_[reg];
    if (value.kind == Dependence::kAffine && value.bit_count < width) return {Dependence::kOther};
    return {value.kind, std::min(value.bit_count, width)};
  }

  Dependence read_operand(const LoopInstruction& instruction, size_t index) const {
    const ZydisDecodedOperand& operand = instruction.operands[index];
    if (operand.type == ZYDIS_OPERAND_TYPE_IMMEDIATE) {
      return {Dependence::kInvariant, static_cast<uint32_t>(std::bit_width(operand.imm.value.u))};
    }
    if (operand.type == ZYDIS_OPERAND_TYPE_REGISTER) {
      const Register reg = find_general_register(operand.reg.value);
      if (operand.size >= 32) return read_register(reg, operand.size);
      return {registers_[reg].kind <= Dependence::kNone ? Dependence::kNone : Dependence::kOther,
              operand.size};
    }
    const Dependence address = read_address(instruction, 64);
    return {address.kind <= Dependence::kNone ? Dependence::kNone : Dependence::kOther,
            operand.size};
  }

  Dependence read_address(const LoopInstruction& instruction, uint32_t width) const {
    const Memory& memory = instruction.summary->operands[0].memory;
    return add_values(read_register(memory.base, width), read_register(memory.index, width), width);
  }

  static Dependence add_values(Dependence left, Dependence right, uint32_t width) {
    return {std::max(left.kind, right.kind), width};
  }

  static Dependence multiply_values(Dependence left, Dependence right, uint32_t width) {
    const auto [low, high] = std::minmax(left.kind, right.kind);
    return {
        high == Dependence::kAffine && low != Dependence::kInvariant ? Dependence::kOther : high,
        width};
  }

  // D changes no low bit of an affine value, so an operation on those bits commutes with adding it.
  Dependence combine_bits(Dependence left, Dependence right, uint32_t width) {
    if (left.kind < right.kind) std::swap(left, right);
    if (left.kind != Dependence::kAffine) return add_values(left, right, width);
    if (right.kind == Dependence::kAffine) return {Dependence::kOther};
    low_bit_count_ = std::max(low_bit_count_, right.bit_count);
    return left;
  }

  // Returns nullopt unless `instruction` is known, and overwrites only its first operand's
  // register.
  std::optional<Dependence> find_result(const LoopInstruction& instruction) {
    const uint32_t width = instruction.operands[0].size;
    if (instruction.operands[0].type != ZYDIS_OPERAND_TYPE_REGISTER || width < 32)
      return std::nullopt;
    const auto read = [&](size_t index) { return read_operand(instruction, index); };
    const size_t count = instruction.operand_count_visible;
    switch (instruction.mnemonic) {
      case ZYDIS_MNEMONIC_MOV:
        // A copy of a whole register keeps a narrower value.
        if (width == 64 && instruction.summary->source != kNoRegister) {
          return registers_[instruction.summary->source];
        }
        return Dependence{read(1).kind,
                          read(1).kind == Dependence::kAffine ? width : read(1).bit_count};
      case ZYDIS_MNEMONIC_MOVZX:
        return read(1);
      case ZYDIS_MNEMONIC_LEA:
        return read_address(instruction, width);
      case ZYDIS_MNEMONIC_ADD:
      case ZYDIS_MNEMONIC_SUB:
        return add_values(read(0), read(1), width);
      case ZYDIS_MNEMONIC_SHL:
        if (instruction.operands[1].type != ZYDIS_OPERAND_TYPE_IMMEDIATE) return std::nullopt;
        return multiply_values(read(0), read(1), width);
      case ZYDIS_MNEMONIC_IMUL:
        if (count == 1) return std::nullopt;
        return multiply_values(read(count - 2), read(count - 1), width);
      case ZYDIS_MNEMONIC_XOR:
      case ZYDIS_MNEMONIC_OR:
        return combine_bits(read(0), read(1), width);
      default:
        return std::nullopt;
    }
  }

  std::array<Dependence, 16> registers_;
  uint32_t low_bit_count_ = 0;
};

}  // namespace

uint64_t AffineAccumulator::extend_result(uint64_t low_result, uint64_t start, uint64_t factor,
                                          uint64_t iteration_count) const {
  uint64_t change = start & ~low_mask;
  for (; iteration_count != 0; iteration_count /= 2, factor *= factor) {
    if (iteration_count % 2 != 0) change *= factor;
  }
  return (low_result + change) & value_mask;
}

std::optional<AffineAccumulator> find_affine_accumulator(std::span<const LoopInstruction> body,
                                                         Register accumulator) {
  for (const uint32_t width : {64, 32}) {
    const DependenceAnalysis analysis(body, accumulator, width);
    const Dependence& result = analysis.get_dependence(accumulator);
    if (result.kind == Dependence::kAffine && result.bit_count == width &&
        analysis.get_low_bit_count() <= kMaxLowBitCount) {
      return AffineAccumulator{(uint64_t{1} << analysis.get_low_bit_count()) - 1,
                               UINT64_MAX >> (64 - width)};
    }
  }
  return std::nullopt;
}

}  // namespace heddle::runtime
