// Stack traces of suspended guest threads.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "runtime/abi/transitions.h"
#include "runtime_api/messages.h"

namespace heddle::runtime {

// As in ThreadSanitizer's reports, so that a suppression matches the same frames.
inline constexpr size_t kMaxFrameCount = 256;

struct StackTrace {
  runtime_api::Stack addresses;
  std::vector<uint64_t> stack_pointers;  // Of each frame; its callee's return address is below it.
};

// A corrupt stack gives a shorter trace. So does a frame with `last_stack_pointer`, which ends it.
StackTrace unwind_stack(const Context& context, size_t max_frame_count = kMaxFrameCount,
                        uint64_t last_stack_pointer = 0);

// Returns the start of the function that contains `code_address`, or 0.
uint64_t find_function_address(uint64_t code_address);

// Returns whether `code_address` is in libheddle_runtime.so.
bool is_runtime_code(uint64_t code_address);

// How a frame locates its return address. A register is an index of the words of a Context.
struct FrameRule {
  static constexpr size_t kStackPointer = offsetof(Context, rsp) / sizeof(uint64_t);

  size_t base_register;
  int64_t base_offset;            // From the base register to the canonical frame address.
  int64_t return_address_offset;  // This and the following offsets are from that address.
  std::array<int64_t, kStackPointer> saved_offsets;  // 0 if the frame keeps the caller's value.
};

// `code_address` must be that of a frame whose caller unwind_stack has found. Returns nothing if
// the rule has another form, such as a DWARF expression.
const std::optional<FrameRule>& find_frame_rule(uint64_t code_address);

// For the fault handler: ends the unwind_stack call in progress, or returns if there is none.
void abort_unwinding();

}  // namespace heddle::runtime
