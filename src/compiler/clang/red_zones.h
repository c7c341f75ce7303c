// Reserves the red zones behind the variables that end with an array.
#pragma once

#include <llvm/IR/Instructions.h>

namespace heddle::compiler {

bool needs_red_zone(const llvm::AllocaInst& variable);
// Replaces `variable`, and returns the address of its red zone.
llvm::Instruction* add_local_red_zone(llvm::AllocaInst& variable);

// Also adds a constructor that reports them.
void add_global_red_zones(llvm::Module& unit);

}  // namespace heddle::compiler
