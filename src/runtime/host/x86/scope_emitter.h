// A loop may start and end the scope of a small variable in each iteration. Optimized code then
// does the work of the two helpers itself.
#pragma once

#include "runtime/host/x86/code_cache.h"
#include "runtime/host/x86/fragment.h"

namespace heddle::runtime {

// A helper clears the vector registers. These two tell whether those are still clear after
// `instruction`, and at the start of each block.
bool keeps_vectors_clear(const Instruction& instruction, bool were_clear);
std::vector<bool> find_clear_vectors(const Fragment& fragment);

// Emits the call of the helper at `helper`, which rax holds. Returns false, and emits nothing,
// unless it starts or ends a scope. `dead_state` is that after the call.
bool emit_scope_helper(CodeCache& cache, uint64_t helper, StateSet dead_state,
                       bool has_clear_vectors);

}  // namespace heddle::runtime
