#include "runtime/host/x86/assembler.h"

#include <algorithm>
#include <bit>
#include <cstring>

namespace heddle::runtime {
namespace {

constexpr uint8_t kRex = 0x40;
constexpr uint8_t kRexWide = 0x48;

// The R, X and B bits of a REX or VEX prefix.
uint8_t get_extension_bits(int register_field, const Memory& memory) {
  return (register_field >= kR8 ? 4 : 0) | (memory.index >= kR8 ? 2 : 0) |
         (memory.base >= kR8 ? 1 : 0);
}

// The opcode for operands of one byte is one below the opcode for wider ones.
uint8_t select_opcode(uint8_t wide_opcode, uint32_t size) {
  return wide_opcode - (size == 1 ? 1 : 0);
}

}  // namespace

void Assembler::emit_bytes(std::initializer_list<uint8_t> bytes) {
  for (uint8_t byte : bytes) *to_pointer(free_.begin++) = byte;
}

void Assembler::emit_integer(uint64_t value, uint32_t size) {
  std::memcpy(to_pointer(free_.begin), &value, sizeof value);
  free_.begin += size;
}

void Assembler::emit_copy(uint64_t source, uint32_t size) {
  std::memcpy(to_pointer(free_.begin), to_pointer(source), size);
  free_.begin += size;
}

void Assembler::align_with_nops(uint32_t alignment) {
  while (free_.begin % alignment != 0) {
    if (free_.begin % 8 == 0) {
      emit_bytes({0x0f, 0x1f, 0x84, 0, 0, 0, 0, 0});
    } else if (free_.begin % 4 == 0) {
      emit_bytes({0x0f, 0x1f, 0x40, 0x00});
    } else {
      emit_bytes({0x90});
    }
  }
}

void Assembler::emit_load(Register destination, const Memory& source, uint32_t size) {
  if (size >= 4) return emit_instruction({0x8b}, destination, source, size);
  emit_instruction({0x0f, select_opcode(0xb7, size)}, destination, source, 4);
}

void Assembler::emit_store(const Memory& destination, Register source, uint32_t size) {
  emit_instruction({select_opcode(0x89, size)}, source, destination, size);
}

void Assembler::emit_store_immediate(const Memory& destination, int32_t value, uint32_t size) {
  emit_instruction({select_opcode(0xc7, size)}, 0, destination, size);
  emit_integer(value, std::min(size, 4U));
}

void Assembler::emit_move_immediate(Register destination, uint64_t value) {
  const bool is_wide = value > UINT32_MAX;
  emit_integer((is_wide ? kRexWide : kRex) | destination / 8, 1);
  emit_integer(0xb8 + destination % 8, 1);
  emit_integer(value, is_wide ? 8 : 4);
}

void Assembler::emit_load_address(Register destination, const Memory& source) {
  emit_instruction({0x8d}, destination, source, 8);
}

void Assembler::emit_conditional_move(uint8_t condition, Register destination, Register source) {
  emit_integer(kRexWide | destination / 8 << 2 | source / 8, 1);
  emit_bytes({0x0f, static_cast<uint8_t>(0x40 | condition),
              static_cast<uint8_t>(0xc0 | destination % 8 << 3 | source % 8)});
}

void Assembler::emit_store_condition(uint8_t condition, const Memory& destination) {
  emit_instruction({0x0f, static_cast<uint8_t>(0x90 | condition)}, 0, destination, 1);
}

void Assembler::emit_add(Register destination, const Memory& source) {
  emit_instruction({0x03}, destination, source, 8);
}

void Assembler::emit_or(const Memory& destination, Register source, uint32_t size) {
  emit_instruction({select_opcode(0x09, size)}, source, destination, size);
}

void Assembler::emit_operation(ImmediateOperation operation, const Memory& destination,
                               int32_t value, uint32_t size) {
  const bool is_short = size != 1 && value == static_cast<int8_t>(value);
  emit_instruction({is_short ? uint8_t{0x83} : select_opcode(0x81, size)}, operation, destination,
                   size);
  emit_integer(value, is_short ? 1 : std::min(size, 4U));
}

void Assembler::emit_operation(ImmediateOperation operation, Register destination, int32_t value) {
  emit_integer(kRexWide | destination / 8, 1);
  const bool is_short = value == static_cast<int8_t>(value);
  emit_integer(is_short ? 0x83 : 0x81, 1);
  emit_integer(0xc0 | operation << 3 | destination % 8, 1);
  emit_integer(value, is_short ? 1 : 4);
}

void Assembler::emit_or(Register destination, const Memory& source) {
  emit_instruction({0x0b}, destination, source, 8);
}

void Assembler::emit_crc32(Register destination, Register source) {
  emit_bytes({0xf2, static_cast<uint8_t>(kRexWide | destination / 8 << 2 | source / 8), 0x0f, 0x38,
              0xf1, static_cast<uint8_t>(0xc0 | destination % 8 << 3 | source % 8)});
}

void Assembler::emit_bit_test(Register bits, Register index) {
  emit_integer(kRexWide | index / 8 << 2 | bits / 8, 1);
  emit_bytes({0x0f, 0xa3, static_cast<uint8_t>(0xc0 | index % 8 << 3 | bits % 8)});
}

void Assembler::emit_negate(Register destination) {
  emit_integer(kRexWide | destination / 8, 1);
  emit_bytes({0xf7, static_cast<uint8_t>(0xd8 + destination % 8)});
}

void Assembler::emit_clear(Register destination) {
  if (destination >= kR8) emit_bytes({kRex | 5});
  emit_bytes({0x31, static_cast<uint8_t>(0xc0 | destination % 8 * 9)});
}

void Assembler::emit_vector_clearing(uint32_t count) {
  if (count != 0) emit_bytes({0xc5, 0xf8, 0x77});  // vzeroupper
  for (uint32_t index = 0; index < count; ++index) {
    if (index >= 8) emit_bytes({kRex | 5});
    emit_bytes({0x0f, 0x57, static_cast<uint8_t>(0xc0 | index % 8 * 9)});  // xorps
  }
}

void Assembler::emit_and(Register destination, const Memory& source, uint32_t size) {
  emit_instruction({select_opcode(0x23, size)}, destination, source, size);
}

void Assembler::emit_compare(Register left, const Memory& right) {
  emit_instruction({0x3b}, left, right, 8);
}

void Assembler::emit_subtract(Register destination, Register source) {
  emit_integer(kRexWide | source / 8 << 2 | destination / 8, 1);
  emit_bytes({0x29, static_cast<uint8_t>(0xc0 | source % 8 << 3 | destination % 8)});
}

void Assembler::emit_shift_right(Register destination, uint8_t count) {
  emit_integer(kRexWide | destination / 8, 1);
  emit_bytes({0xc1, static_cast<uint8_t>(0xe8 + destination % 8), count});
}

void Assembler::emit_and_not(Register destination, const Memory& source) {
  if (source.is_shadow) emit_bytes({0x65});
  emit_bytes({0xc4, static_cast<uint8_t>((get_extension_bits(destination, source) ^ 7) << 5 | 2),
              static_cast<uint8_t>(0x80 | (destination ^ 15) << 3), 0xf2});
  emit_memory_operand(destination, source);
}

void Assembler::emit_push(const Memory& source) { emit_instruction({0xff}, 6, source, 4); }
void Assembler::emit_indirect_call(const Memory& target) { emit_instruction({0xff}, 2, target, 4); }
void Assembler::emit_indirect_jump(const Memory& target) { emit_instruction({0xff}, 4, target, 4); }

uint64_t Assembler::emit_jump(uint64_t target) {
  emit_bytes({0xe9, 0, 0, 0, 0});
  patch_jump(free_.begin, target);
  return free_.begin;
}

uint64_t Assembler::emit_branch(uint8_t condition, uint64_t target) {
  emit_bytes({0x0f, static_cast<uint8_t>(0x80 | condition), 0, 0, 0, 0});
  patch_jump(free_.begin, target);
  return free_.begin;
}

void Assembler::patch_jump(uint64_t instruction_end, uint64_t target) {
  const auto distance = static_cast<int32_t>(target - instruction_end);
  std::memcpy(to_pointer(instruction_end - sizeof distance), &distance, sizeof distance);
}

void Assembler::emit_instruction(std::initializer_list<uint8_t> opcode, int register_field,
                                 const Memory& memory, uint32_t size) {
  if (memory.is_shadow) emit_bytes({0x65});
  if (size == 2) emit_bytes({0x66});
  const uint8_t rex = (size == 8 ? kRexWide : kRex) | get_extension_bits(register_field, memory);
  if (rex != kRex || (size == 1 && register_field >= kRsp)) emit_bytes({rex});
  emit_bytes(opcode);
  emit_memory_operand(register_field, memory);
}

void Assembler::emit_memory_operand(int register_field, const Memory& memory) {
  const bool has_base = memory.base != kNoRegister;
  const bool has_index = memory.index != kNoRegister;
  const bool is_short = has_base && memory.displacement == static_cast<int8_t>(memory.displacement);
  const bool needs_sib = !has_base || has_index || memory.base % 8 == kRsp;
  const int mode = !has_base ? 0 : is_short ? 1 : 2;
  emit_integer(mode << 6 | register_field % 8 << 3 | (needs_sib ? kRsp : memory.base % 8), 1);
  if (needs_sib) {
    emit_integer(std::countr_zero(memory.scale) << 6 | (has_index ? memory.index % 8 : kRsp) << 3 |
                     (has_base ? memory.base % 8 : kRbp),
                 1);
  }
  emit_integer(memory.displacement, is_short ? 1 : 4);
}

}  // namespace heddle::runtime
