#include "compiler/clang/scope_marks.h"

#include <llvm/ADT/DepthFirstIterator.h>
#include <llvm/ADT/MapVector.h>
#include <llvm/IR/CFG.h>
#include <llvm/IR/IRBuilder.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/IntrinsicInst.h>
#include <llvm/IR/Module.h>

namespace heddle::compiler {
namespace {

struct VariableScope {
  std::vector<llvm::IntrinsicInst*> markers;
  bool ends_before_suspension = false;  // Otherwise the runtime sees the end of the frame.
};

bool may_suspend_thread(const llvm::Instruction& instruction) {
  return instruction.isAtomic() ||
         (llvm::isa<llvm::CallBase>(instruction) && !llvm::isa<llvm::IntrinsicInst>(instruction));
}

// plugin.cpp turns LLVM's own capture analysis off.
bool may_escape(const llvm::Value* variable) {
  for (std::vector pointers = {variable}; !pointers.empty();) {
    const llvm::Value* pointer = pointers.back();
    pointers.pop_back();
    for (const llvm::Use& use : pointer->uses()) {
      const llvm::User* user = use.getUser();
      if (llvm::isa<llvm::BitCastInst, llvm::GetElementPtrInst>(user)) {
        pointers.push_back(user);
      } else if (const auto* store = llvm::dyn_cast<llvm::StoreInst>(user)) {
        if (store->getValueOperand() == pointer) return true;
      } else if (const auto* call = llvm::dyn_cast<llvm::CallBase>(user)) {
        if (!call->isArgOperand(&use) || !call->doesNotCapture(use.getOperandNo())) return true;
      } else if (!llvm::isa<llvm::LoadInst, llvm::ICmpInst>(user)) {
        return true;
      }
    }
  }
  return false;
}

// Returns nothing if a marker may refer to several variables.
llvm::MapVector<llvm::AllocaInst*, VariableScope> find_scopes(llvm::Function& function) {
  llvm::df_iterator_default_set<llvm::BasicBlock*> blocks_before_suspension;
  for (llvm::BasicBlock& block : function) {
    if (llvm::none_of(block, may_suspend_thread)) continue;
    for (llvm::BasicBlock* predecessor : predecessors(&block)) {
      llvm::for_each(inverse_depth_first_ext(predecessor, blocks_before_suspension), [](auto) {});
    }
  }
  llvm::MapVector<llvm::AllocaInst*, VariableScope> scopes;
  for (llvm::BasicBlock& block : function) {
    bool precedes_suspension = blocks_before_suspension.contains(&block);
    for (llvm::Instruction& instruction : reverse(block)) {
      precedes_suspension |= may_suspend_thread(instruction);
      if (!instruction.isLifetimeStartOrEnd()) continue;
      auto* marker = llvm::cast<llvm::IntrinsicInst>(&instruction);
      auto* variable = llvm::dyn_cast<llvm::AllocaInst>(
          marker->getArgOperand(marker->arg_size() - 1)->stripPointerCasts());
      if (variable == nullptr) return {};
      scopes[variable].markers.push_back(marker);
      scopes[variable].ends_before_suspension |=
          precedes_suspension && marker->getIntrinsicID() == llvm::Intrinsic::lifetime_end;
    }
  }
  scopes.remove_if([](const auto& entry) {
    return !entry.second.ends_before_suspension || !entry.first->isStaticAlloca() ||
           entry.first->isArrayAllocation() || !may_escape(entry.first);
  });
  return scopes;
}

void insert_mark(llvm::Instruction& next, bool is_end, llvm::AllocaInst& variable, unsigned number,
                 unsigned variable_count) {
  llvm::IRBuilder<> builder(&next);
  llvm::Module& unit = *next.getModule();
  llvm::Type* pointer_type = builder.getInt8Ty()->getPointerTo();
  llvm::Value* return_slot = builder.CreateIntrinsic(
      llvm::Intrinsic::addressofreturnaddress, {pointer_type}, llvm::ArrayRef<llvm::Value*>());
  std::vector<llvm::Value*> arguments = {
      builder.CreateConstGEP1_64(builder.getInt8Ty(), return_slot, sizeof(uint64_t)),
      builder.getInt32(number)};
  if (is_end) {
    const uint64_t size = unit.getDataLayout().getTypeAllocSize(variable.getAllocatedType());
    arguments.insert(arguments.end(),
                     {builder.getInt32(variable_count),
                      builder.CreatePointerCast(&variable, pointer_type), builder.getInt32(size)});
  }
  std::vector<llvm::Type*> types(arguments.size());
  llvm::transform(arguments, types.begin(), std::mem_fn(&llvm::Value::getType));
  builder
      .CreateCall(
          unit.getOrInsertFunction(is_end ? "__heddle_end_scope" : "__heddle_begin_scope",
                                   llvm::FunctionType::get(builder.getVoidTy(), types, false)),
          arguments)
      ->setDoesNotThrow();
}

// longjmp can return to these instructions without passing the start of a scope.
std::vector<llvm::Instruction*> list_longjmp_targets(llvm::Function& function) {
  std::vector<llvm::Instruction*> targets;
  for (llvm::Instruction& instruction : instructions(function)) {
    auto* call = llvm::dyn_cast<llvm::CallBase>(&instruction);
    if (call == nullptr || !call->hasFnAttr(llvm::Attribute::ReturnsTwice)) continue;
    auto* invoke = llvm::dyn_cast<llvm::InvokeInst>(call);
    targets.push_back(invoke != nullptr ? &*invoke->getNormalDest()->getFirstInsertionPt()
                                        : call->getNextNode());
  }
  return targets;
}

}  // namespace

void mark_variable_scopes(llvm::Function& function) {
  const std::vector<llvm::Instruction*> longjmp_targets = list_longjmp_targets(function);
  const auto scopes = find_scopes(function);
  unsigned number = 0;
  for (const auto& [variable, scope] : scopes) {
    ++number;
    for (llvm::Instruction* target : longjmp_targets) {
      insert_mark(*target, false, *variable, number, scopes.size());
    }
    for (llvm::IntrinsicInst* marker : scope.markers) {
      const bool is_end = marker->getIntrinsicID() == llvm::Intrinsic::lifetime_end;
      insert_mark(*marker, is_end, *variable, number, scopes.size());
    }
  }
  // A marker may be one of `longjmp_targets`, so none is erased earlier.
  for (const auto& [variable, scope] : scopes) {
    for (llvm::IntrinsicInst* marker : scope.markers) marker->eraseFromParent();
  }
}

}  // namespace heddle::compiler
