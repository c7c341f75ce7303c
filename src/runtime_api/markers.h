// The machine code that the compiler plugins insert into an inline assembly statement, and that the
// runtime and the scan at submission recognize:
//
//   marker(kBegin)
//     kHookPrologue; call __heddle_hook_instruction; kHookEpilogue; marker(kHooked | ...)
//     an instruction that accesses memory
//   marker(kEnd)
//
// Each function that a plugin has instrumented also contains marker(kFunction).
#pragma once

// For abi/instruction_hook.S.
#define HEDDLE_HOOK_STACK_BYTES 136  // By which kHookPrologue lowers rsp.
#define HEDDLE_HOOK_KIND_OFFSET 18   // From the hook's return address to the marker's kind.
#define HEDDLE_MARKER_USES_AVX512 4

#ifndef __ASSEMBLER__
#include <cstdint>
#include <string>
#include <string_view>

namespace heddle::instrumentation {

// A marker is a NOP of seven bytes: this prefix and a MarkerKind.
inline constexpr std::string_view kMarkerPrefix = "\x0f\x1f\x80HDL";

enum MarkerKind : uint8_t {
  kHooked = 1,        // The runtime sees the next instruction. The next two flags may be added.
  kSynchronizes = 2,  // A load or store of an aligned word is an atomic operation.
  kUsesAvx512 = HEDDLE_MARKER_USES_AVX512,  // The hook must preserve the AVX-512 registers.
  kChecked = 8,                             // Compiled code checks the next instruction's operand.
  kBegin = 16,
  kEnd = 32,
  kFence = 64,  // With kHooked: the next instruction is a memory fence.
  // kFunction of the releases whose GCC plugin miscompiled memcpy. It starts a function that Clang
  // has compiled, and ends one of GCC.
  kEarlierFunction = 128,
  kFunction = 136,
  kUnsanitizedFunction = 138,  // In addition to kFunction, for no_sanitize("thread").
};

inline std::string encode_marker(int kind) {
  return std::string(kMarkerPrefix) + static_cast<char>(kind);
}

// These skip the red zone, and keep the status flags in ax because translated calls lose them.
// lea -128(%rsp), %rsp; push %rax; lahf; seto %al
inline constexpr std::string_view kHookPrologue = "\x48\x8d\x64\x24\x80\x50\x9f\x0f\x90\xc0";
// add $127, %al; sahf; pop %rax; lea 128(%rsp), %rsp
inline constexpr std::string_view kHookEpilogue{"\x04\x7f\x9e\x58\x48\x8d\xa4\x24\x80\0\0\0", 12};

static_assert(HEDDLE_HOOK_KIND_OFFSET == kHookEpilogue.size() + kMarkerPrefix.size());

}  // namespace heddle::instrumentation
#endif
