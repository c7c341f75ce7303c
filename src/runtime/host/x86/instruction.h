// What the translator needs to know about one instruction of the guest.
#pragma once

#include <array>
#include <span>

#include "runtime/abi/transitions.h"
#include "runtime/host/x86/assembler.h"

namespace heddle::runtime {

// A set of general registers (bits 0 to 15), status flags, and the 8 bytes below the stack pointer.
using StateSet = uint32_t;

constexpr StateSet to_state(Register reg) { return reg == kNoRegister ? 0 : 1U << reg; }
// `flags` has the layout of RFLAGS.
constexpr StateSet flags_to_state(uint32_t flags) { return (flags & 0x8d5) << 16; }

inline constexpr StateSet kAllFlags = flags_to_state(~0U);
inline constexpr StateSet kReturnSlot = 1U << 31;
inline constexpr StateSet kAllState = 0xffff | kAllFlags | kReturnSlot;

enum class Flow : uint8_t {
  kNext,
  kJump,
  kBranch,
  kCall,
  kIndirectJump,
  kIndirectCall,
  kReturn,
  kSystemCall,      // Also rdtsc and rdtscp. The guest code at `target` emulates it.
  kCallback,        // A call of an access callback, or the body of one.
  kHelper,          // heddle_helper_entry.
  kLeaveGuest,      // heddle_leave_guest.
  kRepeatedString,  // rep movs or rep stos.
  kEmptyLoop,
  kUnsupported,

  // Only fragments have these.
  kReturnGuard,      // Jumps unless the return address is `target`.
  kInlinedReturn,    // Removes the return address.
  kStoreReturnSlot,  // Stores `next` below the stack pointer.
  kClearRegister,    // Clears `destination`.
  kMove,  // Does its value_operation, which is kMove or kLoadAddress, and changes no flag.
  kConditionalMove,      // From `source` to `destination`.
  kSelectReturnAddress,  // Notes whether `condition` holds, and so second_return_address applies.

  // These operate on the StridedLoopState.
  kStartLoop,               // Sets marked_iteration_count.
  kRecordPointer,           // Stores the registers of pointer `immediate`.
  kCountMarkedIteration,    // Jumps unless the count is then 0.
  kExtendLoop,              // Calls StridedLoop::extend_loop, and jumps if it has succeeded.
  kLoadCounter,             // Puts unmarked_iteration_count into StridedLoop::counter.
  kCountUnmarkedIteration,  // Jumps unless the count is then 0.
  kStoreCounter,            // Reverses kLoadCounter.
  kEndLoop,                 // Calls StridedLoop::end_loop.

  // These operate on the SearchState.
  kCountSearch,        // Jumps if the loop's credit is then negative.
  kBypassSearch,       // Renews the credit after many runs.
  kLookUpSearch,       // Jumps unless a stored result applies.
  kLoadSearchResult,   // Does what the loop would do.
  kStartSearch,        // Stores the keys.
  kProbeSearch,        // Notes whether operands[0] is written or on a stack.
  kStoreSearchResult,  // Unless a probe has noted that.
};

struct MemoryOperand {
  Memory memory;
  uint64_t absolute_address = 0;  // If the operand is relative to rip, or is that of movabs.
  bool is_thread_local = false;   // Relative to %fs.
  bool is_read = false;
  bool is_written = false;
  uint8_t size = 0;
};

// How the value of a register follows from other values, for address analysis.
enum class ValueOperation : uint8_t {
  kUnknown,
  kMove,
  kExtend,
  kAdd,
  kSubtract,
  kShift,
  kLoadAddress
};

struct Instruction {
  uint64_t address = 0;
  uint64_t next = 0;    // Where execution continues if the instruction does not jump.
  uint64_t target = 0;  // Of a direct transfer.
  Flow flow = Flow::kNext;
  uint8_t condition = 0;
  bool stores_x87_pointers = false;
  bool is_pure = false;  // The general registers in `uses` determine those in `changes`.
  // It computes only from general registers, flags and memory operands.
  bool has_only_integer_state = false;
  int8_t stack_adjustment = 0;  // What a push, pop, call or return adds to rsp.
  StateSet uses = 0;
  StateSet kills = 0;    // Overwritten whatever the old value was.
  StateSet changes = 0;  // May be changed, in whole or in part.
  const AccessCallback* callback = nullptr;
  // For a callback that stands for two calls, and for kStoreReturnSlot after it; otherwise 0.
  uint64_t second_return_address = 0;
  const char* unsupported_feature = nullptr;

  std::array<MemoryOperand, 2> operands{};
  uint8_t operand_count = 0;

  // For rewriting a rip-relative operand. The bit of the prefix that extends its base register is
  // clear.
  uint64_t relative_address = 0;
  uint8_t modrm_offset = 0;

  // destination = destination OPERATION source. A missing register stands for operands[0], or for
  // `immediate` if there is no memory operand. `source` is also the target of an indirect transfer.
  ValueOperation value_operation = ValueOperation::kUnknown;
  Register destination = kNoRegister;
  Register source = kNoRegister;
  uint64_t immediate = 0;  // For kExtend, identifies the kind of extension.

  std::span<const MemoryOperand> get_operands() const { return {operands.data(), operand_count}; }
  // The callback applies only if rsi is its size. Otherwise execution continues at `target`.
  bool is_guessed_callback() const { return flow == Flow::kCallback && target != 0; }
  bool moves_immediate() const {
    return value_operation == ValueOperation::kMove && source == kNoRegister && operand_count == 0;
  }
  // Whether the host or a search may read the marks or the budget before the next instruction.
  bool may_reach_host() const {
    return flow == Flow::kHelper || flow == Flow::kRepeatedString || flow == Flow::kExtendLoop ||
           flow == Flow::kEndLoop || flow == Flow::kCountSearch ||
           flow == Flow::kStoreSearchResult || stores_x87_pointers || is_guessed_callback() ||
           (flow == Flow::kNext && uses == kAllState);
  }
  bool falls_through() const {
    return flow == Flow::kNext || flow == Flow::kBranch || flow == Flow::kCallback ||
           flow == Flow::kHelper || flow == Flow::kRepeatedString;
  }
};

}  // namespace heddle::runtime
