// An invalid address has no shadow, so the test of its marks faults before the access does. Like a
// native callback, translated code then skips the marks and lets the program's own access fault.
#pragma once

#include "runtime/abi/address_space.h"

namespace heddle::runtime {

// After a fault in `code`, execution continues at `continuation`.
void add_shadow_test(AddressRange code, uint64_t continuation);

// Moves the `instruction` of a fault to its continuation. Returns false if it is not in one.
bool skip_shadow_test(uint64_t& instruction);

// Returns whether a test was skipped since the last call.
bool take_skipped_shadow_test();

}  // namespace heddle::runtime
