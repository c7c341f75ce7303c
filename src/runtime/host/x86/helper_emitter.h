// Optimized code does the work of the most frequent helpers itself, and calls them only in unusual
// cases. journal/exactness-arguments.md lists the conditions.
#pragma once

#include <optional>

#include "runtime/host/x86/code_cache.h"
#include "runtime/host/x86/fragment.h"

namespace heddle::runtime {

// A helper clears the vector registers. Returns whether those are still clear at the start of each
// block.
std::vector<bool> find_clear_vectors(const Fragment& fragment);

// What is known of the registers at a point of a block.
struct KnownRegisters {
  void apply_instruction(const Instruction& instruction);

  bool has_clear_vectors;
  uint64_t helper = 0;           // The address in rax, or 0.
  std::optional<uint64_t> size;  // The constant in rsi.
};

// Emits the work of `known.helper` into the optimized area. Returns false, and emits nothing, if
// that helper must be called. `dead_state` is that after the call.
bool emit_inline_helper(CodeCache& cache, const KnownRegisters& known, StateSet dead_state);

}  // namespace heddle::runtime
