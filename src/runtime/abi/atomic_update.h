// The arithmetic of the atomic operations that write.
#pragma once

#include "runtime/abi/request.h"

namespace heddle::runtime {

// As the `operand` of a kAtomicStore, this makes the reply the value that the store replaces.
inline constexpr Word kReturnsReplacedValue = 1;

// A compare-exchange is taken to succeed. The result is not truncated to the object's size.
inline Word compute_new_value(OperationKind kind, Word old_value, Word value) {
  switch (kind) {
    case OperationKind::kAtomicAdd:
      return old_value + value;
    case OperationKind::kAtomicSubtract:
      return old_value - value;
    case OperationKind::kAtomicAnd:
      return old_value & value;
    case OperationKind::kAtomicOr:
      return old_value | value;
    case OperationKind::kAtomicXor:
      return old_value ^ value;
    case OperationKind::kAtomicNand:
      return ~(old_value & value);
    default:
      return value;
  }
}

}  // namespace heddle::runtime
