#pragma once

namespace llvm {
class Function;
}

namespace heddle::compiler {

// Tells the runtime which atomic operations are the __sync builtins that heddle_sync_builtins.h has
// marked. `function` must be as the front end has generated it.
void announce_sync_builtins(llvm::Function& function);

// Replaces the accesses of `function` that LLVM's ThreadSanitizer pass would omit or instrument
// inexactly by equivalent ones that it instruments exactly.
void rewrite_accesses(llvm::Function& function);

}  // namespace heddle::compiler
