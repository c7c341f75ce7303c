#pragma once

namespace llvm {
class Function;
}

namespace heddle::compiler {

// Replaces the lifetime markers of the variables that another thread could use after their end by
// calls of the runtime; see runtime/abi/scope_table.h. Such a variable then has its own stack slot.
void mark_variable_scopes(llvm::Function& function);

}  // namespace heddle::compiler
