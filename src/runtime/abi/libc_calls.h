// The transfers of control around host/x86/libc_interpreter.cpp, implemented in libc_calls.S.
#pragma once

#define HEDDLE_LIBC_STUB_COUNT 2560
#define HEDDLE_LIBC_STUB_SIZE 16
// The fields of RegisterFile.
#define HEDDLE_REGISTERS_RIP 128
#define HEDDLE_REGISTERS_FLAGS 136
#define HEDDLE_REGISTERS_VECTORS 144

#ifndef __ASSEMBLER__
#include <array>
#include <cstddef>
#include <cstdint>

namespace heddle::runtime {

template <size_t kVectorSize>
struct RegisterFile {
  std::array<uint64_t, 16> general;  // In the order of their encoding.
  uint64_t rip;
  uint64_t flags;
  std::array<std::array<uint8_t, kVectorSize>, 16> vectors;
};

// The guest passes this. Neither a call nor a system call has live flags or ymm registers.
using CallRegisters = RegisterFile<16>;
using InterpreterRegisters = RegisterFile<32>;

static_assert(offsetof(CallRegisters, vectors) == HEDDLE_REGISTERS_VECTORS);

// In a stub's target: the function runs directly if its first pointer is to the thread's own stack.
inline constexpr uint64_t kResultPointerFlag = uint64_t{1} << 63;

#pragma GCC visibility push(hidden)
extern "C" {
// Stub N stands for the function heddle_libc_targets[N], and interprets it once a thread has been
// created.
extern const char heddle_libc_stubs[HEDDLE_LIBC_STUB_COUNT][HEDDLE_LIBC_STUB_SIZE];
extern uint64_t heddle_libc_targets[HEDDLE_LIBC_STUB_COUNT];

// Guest code at which the interpreter can continue. The first calls r11 and then interprets from
// the return address on the stack. The second makes a system call and then interprets from r11.
extern const char heddle_libc_callback[], heddle_libc_system_call[];
// The return address of the functions that heddle_libc_callback calls.
extern const char heddle_libc_callback_return[];

// Host: runs `code` with heddle_interpreter_registers until it jumps to one of the two labels.
// Returns whether that is the second.
bool heddle_run_instructions(uint64_t code);
extern const char heddle_end_instructions[], heddle_end_taken_branch[];
extern InterpreterRegisters heddle_interpreter_registers;
// While `code` runs, the distance from it to the original instructions; otherwise 0.
extern uint64_t heddle_instruction_distance;
}
#pragma GCC visibility pop

}  // namespace heddle::runtime
#endif
