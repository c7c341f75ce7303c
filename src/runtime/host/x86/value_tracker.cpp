#include "runtime/host/x86/value_tracker.h"

#include <algorithm>

#include "runtime/host/shadow/access_set.h"
#include "runtime/host/support/hash.h"

namespace heddle::runtime {
namespace {

// The first name of an unknown value.
enum Origin : uint64_t { kRegisterValue, kLoadedValue, kExtendedValue, kResult, kThreadPointer };

constexpr StateSet kGeneralRegisters = 0xffff;

}  // namespace

SymbolicValue SymbolicValue::make_unknown(std::initializer_list<uint64_t> names) {
  return {hash_bytes(names.begin(), names.size() * sizeof(uint64_t)), 0};
}

SymbolicValue ValueTracker::get_address(const MemoryOperand& operand) const {
  if (operand.absolute_address != 0) return {0, operand.absolute_address};
  const Memory& memory = operand.memory;
  const SymbolicValue address = get_value(memory.base) + get_value(memory.index) * memory.scale +
                                SymbolicValue{0, static_cast<uint64_t>(memory.displacement)};
  return operand.is_thread_local ? address + SymbolicValue::make_unknown({kThreadPointer})
                                 : address;
}

StateSet ValueTracker::find_different_registers(const ValueTracker& other) const {
  StateSet different = 0;
  for (size_t reg = 0; reg < registers_.size(); ++reg) {
    if (registers_[reg] != other.registers_[reg]) different |= 1U << reg;
  }
  return different;
}

void ValueTracker::apply_instruction(const Instruction& instruction, uint64_t point) {
  const bool is_known = instruction.value_operation != ValueOperation::kUnknown;
  const SymbolicValue result = is_known ? compute_result(instruction, point) : SymbolicValue{};
  const SymbolicValue stack_pointer = registers_[kRsp];
  for (const MemoryOperand& operand : instruction.get_operands()) {
    if (!operand.is_written) continue;
    forget_aliases(operand);
    if (is_known) memory_.push_back({get_address(operand), operand.size, result});
  }
  if (instruction.flow == Flow::kHelper || instruction.flow == Flow::kRepeatedString) {
    forget_memory();
  }
  forget_registers(instruction.changes, instruction.is_pure ? hash_inputs(instruction) : point);
  if (instruction.stack_adjustment != 0) {
    registers_[kRsp] = {stack_pointer.symbol, stack_pointer.offset + instruction.stack_adjustment};
  }
  if (is_known && instruction.destination != kNoRegister) {
    registers_[instruction.destination] = result;
  }
}

void ValueTracker::forget_registers(StateSet registers, uint64_t point) {
  for_each_bit(registers & kGeneralRegisters, [&](uint64_t reg) {
    registers_[reg] = SymbolicValue::make_unknown({kRegisterValue, point, reg});
  });
}

void ValueTracker::intersect_memory(const ValueTracker& other) {
  std::erase_if(memory_, [&](const KnownBytes& known) {
    return std::ranges::find(other.memory_, known) == other.memory_.end();
  });
}

SymbolicValue ValueTracker::load_value(const MemoryOperand& operand, uint64_t point) {
  const SymbolicValue address = get_address(operand);
  for (const KnownBytes& known : memory_) {
    if (known.address == address && known.size == operand.size) return known.value;
  }
  memory_.push_back({address, operand.size, SymbolicValue::make_unknown({kLoadedValue, point})});
  return memory_.back().value;
}

// Addresses with different symbols may be equal at run time.
void ValueTracker::forget_aliases(const MemoryOperand& operand) {
  const SymbolicValue address = get_address(operand);
  std::erase_if(memory_, [&](const KnownBytes& known) {
    return known.address.symbol != address.symbol ||
           known.address.offset - address.offset < operand.size ||
           address.offset - known.address.offset < known.size;
  });
}

SymbolicValue ValueTracker::compute_result(const Instruction& instruction, uint64_t point) {
  const MemoryOperand& operand = instruction.operands[0];
  if (instruction.value_operation == ValueOperation::kLoadAddress) return get_address(operand);
  const bool has_memory_destination = instruction.destination == kNoRegister;
  const bool is_immediate = instruction.source == kNoRegister &&
                            (instruction.operand_count == 0 || has_memory_destination);
  const auto read_operand = [&](Register reg) {
    return reg != kNoRegister ? registers_[reg] : load_value(operand, point);
  };
  const SymbolicValue source =
      is_immediate ? SymbolicValue{0, instruction.immediate} : read_operand(instruction.source);
  switch (instruction.value_operation) {
    case ValueOperation::kExtend:
      return SymbolicValue::make_unknown(
          {kExtendedValue, source.symbol, source.offset, instruction.immediate});
    case ValueOperation::kAdd:
      return read_operand(instruction.destination) + source;
    case ValueOperation::kSubtract:
      return read_operand(instruction.destination) + source * -uint64_t{1};
    case ValueOperation::kShift: {
      // Shifts lose random bits, and 48 must remain.
      const SymbolicValue value = read_operand(instruction.destination);
      const SymbolicValue shifted = value * (uint64_t{1} << source.offset % 64);
      if (is_immediate && (value.symbol == 0 || shifted.symbol % (1 << 16) != 0)) return shifted;
      return SymbolicValue::make_unknown(
          {kResult, instruction.is_pure ? hash_inputs(instruction) : point});
    }
    default:
      return source;
  }
}

uint64_t ValueTracker::hash_inputs(const Instruction& instruction) const {
  uint64_t hash = SymbolicValue::make_unknown({kResult, instruction.address, 0}).symbol;
  for_each_bit(instruction.uses & kGeneralRegisters, [&](uint64_t reg) {
    hash = hash_bytes(&registers_[reg], sizeof registers_[reg], hash);
  });
  return hash;
}

}  // namespace heddle::runtime
