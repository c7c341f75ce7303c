// A callback clears r10 and r11 and leaves its return address below the stack pointer. Translated
// code does that only where the guest can tell.
#pragma once

#include "runtime/host/x86/fragment.h"

namespace heddle::runtime {

// Inserts the operations that complete these effects, and sets each GuestOperation::free_state.
void plan_deferred_effects(Fragment& fragment);

}  // namespace heddle::runtime
