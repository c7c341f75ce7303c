// Finds the search loops of a fragment.
#pragma once

#include "runtime/host/x86/code_cache.h"
#include "runtime/host/x86/fragment.h"

namespace heddle::runtime {

// Puts a lookup before each search loop, and adds a copy of the loop that stores its result.
void plan_search_loops(Fragment& fragment, CodeCache& cache);

}  // namespace heddle::runtime
