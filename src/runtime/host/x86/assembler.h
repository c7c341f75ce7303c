// Emits the few x86-64 instruction forms that the translator adds to the guest's code.
#pragma once

#include <cstdint>
#include <initializer_list>

#include "runtime/abi/address_space.h"

namespace heddle::runtime {

enum Register : int8_t {
  kNoRegister = -1,
  kRax,
  kRcx,
  kRdx,
  kRbx,
  kRsp,
  kRbp,
  kRsi,
  kRdi,
  kR8,
  kR9,
  kR10,
  kR11,
  kR12,
  kR13,
  kR14,
  kR15,
};

enum Condition : uint8_t {
  kBelow = 2,
  kNotBelow = 3,
  kZero = 4,
  kNotZero = 5,
  kSign = 8,
  kNotSign = 9
};

// The operation of an instruction with an immediate operand, as encoded in the ModRM byte.
enum ImmediateOperation : uint8_t {
  kAdd = 0,
  kOr = 1,
  kAddWithCarry = 2,
  kAnd = 4,
  kSubtract = 5,
  kCompare = 7
};

// Without a base and an index, `displacement` is an absolute address.
struct Memory {
  Register base = kNoRegister;
  int32_t displacement = 0;
  Register index = kNoRegister;
  uint8_t scale = 1;
  bool is_shadow = false;  // Relative to %gs.

  static Memory at(uint64_t address) { return {kNoRegister, static_cast<int32_t>(address)}; }
};

class Assembler {
 public:
  explicit Assembler(AddressRange buffer) : free_(buffer) {}

  uint64_t get_address() const { return free_.begin; }
  uint64_t get_free_bytes() const { return free_.size(); }

  void emit_bytes(std::initializer_list<uint8_t> bytes);
  void emit_integer(uint64_t value, uint32_t size);
  void emit_copy(uint64_t source, uint32_t size);
  void align_with_nops(uint32_t alignment);

  // `size` is 1, 2, 4 or 8. Loads extend with zeros.
  void emit_load(Register destination, const Memory& source, uint32_t size = 8);
  void emit_store(const Memory& destination, Register source, uint32_t size = 8);
  void emit_store_immediate(const Memory& destination, int32_t value, uint32_t size);
  void emit_move_immediate(Register destination, uint64_t value);
  void emit_load_address(Register destination, const Memory& source);
  void emit_conditional_move(uint8_t condition, Register destination, Register source);
  void emit_store_condition(uint8_t condition, const Memory& destination);
  void emit_crc32(Register destination, Register source);
  // Clears the first `count` vector registers, and unless that is 0 the upper halves of all 16.
  void emit_vector_clearing(uint32_t count);

  // These change the flags.
  void emit_add(Register destination, const Memory& source);
  void emit_or(const Memory& destination, Register source, uint32_t size);
  void emit_or(Register destination, const Memory& source);
  void emit_bit_test(Register bits, Register index);
  void emit_negate(Register destination);
  void emit_clear(Register destination);
  void emit_and(Register destination, const Memory& source, uint32_t size);
  void emit_compare(Register left, const Memory& right);
  void emit_subtract(Register destination, Register source);
  void emit_operation(ImmediateOperation operation, const Memory& destination, int32_t value,
                      uint32_t size);
  void emit_operation(ImmediateOperation operation, Register destination, int32_t value);
  void emit_shift_right(Register destination, uint8_t count);
  // destination = ~destination & source
  void emit_and_not(Register destination, const Memory& source);

  void emit_push(const Memory& source);
  void emit_indirect_call(const Memory& target);
  void emit_indirect_jump(const Memory& target);
  // These return the end of the instruction, for patch_jump.
  uint64_t emit_jump(uint64_t target);
  uint64_t emit_branch(uint8_t condition, uint64_t target);
  static void patch_jump(uint64_t instruction_end, uint64_t target);

 private:
  void emit_instruction(std::initializer_list<uint8_t> opcode, int register_field,
                        const Memory& memory, uint32_t size);
  void emit_memory_operand(int register_field, const Memory& memory);

  AddressRange free_;
};

}  // namespace heddle::runtime
