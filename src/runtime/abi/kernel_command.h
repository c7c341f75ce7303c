#pragma once

#include <cstdint>

namespace heddle::runtime {

// The `value` of a kFileOperation with WaitMode::kTry. With another mode, the operation blocks
// until its thread is woken, and `value` points to text that says what the thread waits for.
enum class KernelCommand : uint8_t {
  kCall,        // The step of a system call. The guest applies its effect.
  kWake,        // Wakes the thread `operand`, which waits on the object.
  kReadTime,    // Returns the virtual time, rounded down to a multiple of `operand` nanoseconds.
  kFindThread,  // Returns the lowest unfinished thread from `operand` up.
};

}  // namespace heddle::runtime
