// Emits the code that sets the marks of access/marks.h for one access.
#pragma once

#include "runtime/host/x86/code_cache.h"

namespace heddle::runtime {

// The code changes no guest state other than `dead_state`.
void emit_marks(CodeCache& cache, const MemoryOperand& operand, uint8_t marks, StateSet dead_state);

}  // namespace heddle::runtime
