// Decides which marks a fragment sets where. It leaves out the marks that every path has set
// already, and groups the others by their base address.
#pragma once

#include "runtime/host/x86/fragment.h"
#include "runtime/host/x86/guest_code.h"

namespace heddle::runtime {

// Sets each GuestOperation::mark_groups. Requires GuestOperation::free_state and the budget's
// charges.
void plan_marks(Fragment& fragment, const GuestCode& code);

}  // namespace heddle::runtime
