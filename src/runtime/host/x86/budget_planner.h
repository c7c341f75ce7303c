// Decides where translated code subtracts its callbacks from ControlBlock::access_budget. The
// budget is exact whenever the host reads it.
#pragma once

#include "runtime/host/x86/fragment.h"

namespace heddle::runtime {

// Charges each callback by itself.
void plan_single_charges(Fragment& fragment);
// Charges at once all callbacks that are sure to follow unless an exit is taken, which refunds
// them.
void plan_combined_charges(Fragment& fragment);

}  // namespace heddle::runtime
