// The stale reads and delayed stores that an atomic operation offers.
#pragma once

#include "runtime/host/model/primitive.h"

namespace heddle::runtime {

// A position in modification order other than the end.
struct OlderPosition {
  Store* successor;  // The operation reads successor->older, or directly follows it.
  bool is_write;
};

// Returns the position that the schedule chooses, if any. `newest` is the last store of the
// operation's object, and `expected` is the operand of a compare-exchange.
[[gnu::noinline]] std::optional<OlderPosition> offer_older_positions(const Operation& operation,
                                                                     Store& newest, Word expected);

}  // namespace heddle::runtime
