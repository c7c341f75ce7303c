// A loop may start and end the scope of a small variable in each iteration. Optimized code then
// does the work of the two helpers itself.
#pragma once

#include "runtime/host/x86/code_cache.h"

namespace heddle::runtime {

// Emits the call of the helper at `helper`, which rax holds. Returns false, and emits nothing,
// unless it starts or ends a scope.
bool emit_scope_helper(CodeCache& cache, uint64_t helper);

}  // namespace heddle::runtime
