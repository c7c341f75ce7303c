// Compiled code loads the first byte of a local static's guard, and calls __cxa_guard_acquire only
// if that byte is 0. In uninstrumented code the load is invisible, so it acquires nothing.
#pragma once

#include <cstdint>

namespace heddle::runtime {

// As kOnceDone, but with a first byte of 0, so that each user of the static calls
// __cxa_guard_acquire, which orders it after the initializer.
inline constexpr uint32_t kOnceDoneWithoutFlag = 0x1'0000;

}  // namespace heddle::runtime
