// Emits the code that looks up and stores the results of search loops.
#pragma once

#include "runtime/host/x86/code_cache.h"
#include "runtime/host/x86/fragment.h"

namespace heddle::runtime {

// The runs without a hit after which a loop stops using the table for a while.
inline constexpr int32_t kInitialSearchCredit = 4096;

// For the flows from Flow::kCountSearch on.
void emit_search_operation(CodeCache& cache, const GuestOperation& operation);

}  // namespace heddle::runtime
