#pragma once

#include "runtime/translate/block_plan.h"
#include "runtime/translate/code_cache.h"

namespace heddle::runtime {

// Emits the translation of a block and returns its address.
uint64_t emit_block(CodeCache& cache, GuestCode& code, const BlockPlan& plan);

}  // namespace heddle::runtime
