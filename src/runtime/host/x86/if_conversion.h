// Replaces an unpredictable choice between two loads, such as that of a child in a search tree, by
// conditional moves and one load.
#pragma once

#include "runtime/host/x86/fragment.h"

namespace heddle::runtime {

void convert_branches(Fragment& fragment);

}  // namespace heddle::runtime
