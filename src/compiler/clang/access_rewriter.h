#pragma once

namespace llvm {
class Function;
}

namespace heddle::compiler {

// Replaces the accesses of `function` that LLVM's ThreadSanitizer pass would omit or instrument
// inexactly by equivalent ones that it instruments exactly.
void rewrite_accesses(llvm::Function& function);

}  // namespace heddle::compiler
