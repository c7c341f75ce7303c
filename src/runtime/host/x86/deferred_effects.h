// A callback clears r10 and r11 and leaves its return address below the stack pointer. Translated
// code does that only where the guest can tell.
#pragma once

#include "runtime/host/x86/fragment.h"

namespace heddle::runtime {

// Sets GuestOperation::free_state to the dead state, and returns the live state at each block's
// start.
std::vector<StateSet> find_live_states(Fragment& fragment);

// Inserts the operations that complete these effects, and sets each GuestOperation::free_state.
void plan_deferred_effects(Fragment& fragment);

}  // namespace heddle::runtime
