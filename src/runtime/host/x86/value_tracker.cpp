#include "runtime/host/x86/value_tracker.h"

#include <algorithm>

#include "runtime/host/support/hash.h"

namespace heddle::runtime {
namespace {

// Addresses that are this close differ by a constant. Any others may be equal at run time.
constexpr uint64_t kMaxConstantDistance = uint64_t{1} << 24;

}  // namespace

ValueTracker::ValueTracker() {
  for (uint64_t& value : registers_) value = create_unknown();
  thread_pointer_ = create_unknown();
}

uint64_t ValueTracker::get_address(const MemoryOperand& operand) const {
  if (operand.absolute_address != 0) return operand.absolute_address;
  const Memory& memory = operand.memory;
  return get_value(memory.base) + get_value(memory.index) * memory.scale + memory.displacement +
         (operand.is_thread_local ? thread_pointer_ : 0);
}

void ValueTracker::apply_instruction(const Instruction& instruction) {
  const bool is_known = instruction.value_operation != ValueOperation::kUnknown;
  const uint64_t result = is_known ? compute_result(instruction) : 0;
  for (const MemoryOperand& operand : instruction.get_operands()) {
    if (!operand.is_written) continue;
    forget_aliases(operand);
    if (is_known) memory_.push_back({get_address(operand), operand.size, result});
  }
  if (instruction.flow == Flow::kHelper || instruction.flow == Flow::kRepeatedString)
    memory_.clear();
  for (size_t reg = 0; reg < registers_.size(); ++reg) {
    if ((instruction.changes >> reg & 1) != 0) registers_[reg] = create_unknown();
  }
  if (is_known && instruction.destination != kNoRegister)
    registers_[instruction.destination] = result;
}

void ValueTracker::widen_against(const ValueTracker& earlier) {
  for (size_t reg = 0; reg < registers_.size(); ++reg) {
    if (registers_[reg] != earlier.registers_[reg]) registers_[reg] = create_unknown();
  }
  memory_.clear();
}

uint64_t ValueTracker::create_unknown() {
  return hash_bytes(&++unknown_count_, sizeof unknown_count_);
}

uint64_t ValueTracker::load_value(const MemoryOperand& operand) {
  const uint64_t address = get_address(operand);
  for (const KnownBytes& known : memory_) {
    if (known.address == address && known.size == operand.size) return known.value;
  }
  return memory_.emplace_back(KnownBytes{address, operand.size, create_unknown()}).value;
}

void ValueTracker::forget_aliases(const MemoryOperand& operand) {
  const uint64_t address = get_address(operand);
  std::erase_if(memory_, [&](const KnownBytes& known) {
    const uint64_t gap_above = known.address - (address + operand.size);
    const uint64_t gap_below = address - (known.address + known.size);
    return std::min(gap_above, gap_below) > kMaxConstantDistance;
  });
}

uint64_t ValueTracker::compute_result(const Instruction& instruction) {
  const MemoryOperand& operand = instruction.operands[0];
  if (instruction.value_operation == ValueOperation::kLoadAddress) return get_address(operand);
  const bool has_memory_destination = instruction.destination == kNoRegister;
  const bool is_immediate = instruction.source == kNoRegister &&
                            (instruction.operand_count == 0 || has_memory_destination);
  const auto read_operand = [&](Register reg) {
    return reg != kNoRegister ? registers_[reg] : load_value(operand);
  };
  const uint64_t source = is_immediate ? instruction.immediate : read_operand(instruction.source);
  switch (instruction.value_operation) {
    case ValueOperation::kExtend:
      return hash_bytes(&source, sizeof source, instruction.immediate);
    case ValueOperation::kAdd:
      return read_operand(instruction.destination) + source;
    case ValueOperation::kSubtract:
      return read_operand(instruction.destination) - source;
    case ValueOperation::kShift: {
      // Shifts lose random bits, and 48 must remain.
      const uint64_t shifted = read_operand(instruction.destination) << (source % 64);
      return is_immediate && shifted % (1 << 16) != 0 ? shifted : create_unknown();
    }
    default:
      return source;
  }
}

}  // namespace heddle::runtime
