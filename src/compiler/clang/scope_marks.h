#pragma once

namespace llvm {
class Function;
class Instruction;
class Value;
}  // namespace llvm

namespace heddle::compiler {

// Returns false for a direct access to a local variable.
bool may_access_memory(const llvm::Instruction& instruction);
// plugin.cpp turns LLVM's own capture analysis off.
bool may_escape(const llvm::Value* variable);

// Replaces the lifetime markers of the variables that another thread could use after their end by
// calls of the runtime; see runtime/abi/scope_table.h. Such a variable then has its own stack slot.
void mark_variable_scopes(llvm::Function& function);

}  // namespace heddle::compiler
