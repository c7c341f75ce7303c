// The request for an atomic operation with kLargeObjectFlag.
#pragma once

#include "runtime/abi/request.h"

namespace heddle::runtime {

// An address is 0 if the operation has no such operand.
struct LargeAtomicOperands {
  uint64_t size;
  uint64_t value_address;     // Of the value to store.
  uint64_t expected_address;  // Of the expected value of a compare-exchange.
  uint64_t result_address;    // Receives the value read.
};

// In the reply: the guest must copy the value to the object, and report the change.
inline constexpr Word kLargeChangeBit = Word{1} << 126;

}  // namespace heddle::runtime
