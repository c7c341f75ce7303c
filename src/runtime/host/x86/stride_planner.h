// Finds the innermost loops that scan memory, and gives each a copy that runs as a StridedLoop.
#pragma once

#include <deque>

#include "runtime/host/x86/fragment.h"

namespace heddle::runtime {

// Requires GuestOperation::free_state. The fragment then refers to new elements of `loops`.
void plan_strided_loops(Fragment& fragment, std::deque<StridedLoop>& loops);

}  // namespace heddle::runtime
