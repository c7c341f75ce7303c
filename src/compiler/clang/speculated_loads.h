#pragma once

namespace llvm {
class Function;
}

namespace heddle::compiler {

// SROA and InstCombine turn a load through one of two pointers into loads through both, which gives
// false races. This makes each such load read a constant unless its value is selected. It must
// directly follow those passes, since it recognizes the loads by the names that they give them.
void guard_speculated_loads(llvm::Function& function);

}  // namespace heddle::compiler
