#pragma once

#include "runtime/host/x86/block_plan.h"
#include "runtime/host/x86/code_cache.h"

namespace heddle::runtime {

// Emits the translation of a block and returns its address.
uint64_t emit_block(CodeCache& cache, GuestCode& code, const BlockPlan& plan);

}  // namespace heddle::runtime
