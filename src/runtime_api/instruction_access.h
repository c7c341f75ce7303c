// How one x86-64 instruction accesses memory. The runtime models inline assembly by it, and the
// scan at submission refuses the accesses that the runtime would not see.
#pragma once

#include <cstdint>
#include <string_view>

#include "runtime_api/operation_kind.h"

namespace heddle::instrumentation {

inline constexpr size_t kMaxInstructionLength = 15;

// Register numbers 0 to 15 are those of the instruction encoding.
enum RegisterNumber : uint8_t {
  kRaxNumber = 0,
  kRcxNumber = 1,
  kRdxNumber = 2,
  kRbxNumber = 3,
  kRspNumber = 4,
  kRsiNumber = 6,
  kRdiNumber = 7,
  kAhNumber = 16,  // ch, dh and bh follow.
  kRipNumber = 20,
  kNoRegisterNumber = 21,
};

enum class AccessForm : uint8_t {
  kNone,  // Includes the implicit stack accesses, prefetches and the targets of branches.
  kUnsupported,
  kRead,
  kWrite,
  kLoad,            // A read of one word by mov, cmp, test or bt.
  kStore,           // A write of one word by mov.
  kUnlockedUpdate,  // A read-modify-write of one word.
  kLockedUpdate,
  kLockedNegation,
  kStringCopy,
  kStringFill,
};

// The address is base + index * scale + displacement. The other operand is source + immediate.
struct InstructionAccess {
  const char* mnemonic = nullptr;  // Null for invalid code.
  int64_t displacement = 0;
  int64_t immediate = 0;
  uint32_t size = 0;
  uint16_t length = 1;
  AccessForm form = AccessForm::kNone;
  runtime_api::OperationKind update{};  // For an update, if an atomic operation corresponds to it.
  uint8_t base = kNoRegisterNumber;
  uint8_t index = kNoRegisterNumber;
  uint8_t scale = 0;
  uint8_t source = kNoRegisterNumber;
  bool is_thread_local = false;      // The address is relative to the thread pointer.
  bool is_repeated = false;          // For the string forms.
  bool is_bit_operation = false;     // The operand is the offset of a bit from the address.
  bool uses_register_pairs = false;  // cmpxchg8b and cmpxchg16b.
};

// Describes the first instruction of `code`. Invalid code has the length 1 and the form kNone.
InstructionAccess describe_instruction(std::string_view code);

}  // namespace heddle::instrumentation
