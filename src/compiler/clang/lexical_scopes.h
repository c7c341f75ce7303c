// Clang emits no lifetime markers for a compound literal, or for a variable whose declaration a
// jump may bypass. Their scopes follow from the lexical blocks of the debug information, which are
// exact until the optimizer merges code.
//
// A placeholder call stands for each marker during the optimization, so a wrong scope can cause a
// wrong finding, but no wrong code.
#pragma once

#include <llvm/ADT/STLExtras.h>
#include <llvm/IR/Function.h>

namespace heddle::compiler {

// Must precede all optimizations.
void insert_scope_placeholders(llvm::Function& function);

// Removes the placeholders. Lifetime markers replace them only while `callback` runs.
void call_with_lifetime_markers(llvm::Function& function,
                                llvm::function_ref<void(llvm::Function&)> callback);

}  // namespace heddle::compiler
