// Decides which marks a fragment sets where. It leaves out the marks that every path has set
// already, and groups the others by their base address.
#pragma once

#include "runtime/host/x86/fragment.h"
#include "runtime/host/x86/guest_code.h"

namespace heddle::runtime {

// Sets each GuestOperation::mark_groups. Requires GuestOperation::free_state and the budget's
// charges.
// `has_profile` says that the code has run, and so has set get_stack_access_flag.
void plan_marks(Fragment& fragment, const GuestCode& code, bool has_profile);

}  // namespace heddle::runtime
