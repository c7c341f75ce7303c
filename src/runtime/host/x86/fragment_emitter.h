#pragma once

#include "runtime/host/x86/code_cache.h"
#include "runtime/host/x86/fragment.h"

namespace heddle::runtime {

// Emits the translation of a planned fragment at the current address of `area`.
void emit_fragment(CodeCache& cache, CodeArea& area, const Fragment& fragment);

}  // namespace heddle::runtime
