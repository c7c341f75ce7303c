#include "compiler/clang/scope_marks.h"

#include <llvm/ADT/DepthFirstIterator.h>
#include <llvm/ADT/MapVector.h>
#include <llvm/IR/CFG.h>
#include <llvm/IR/IRBuilder.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/IntrinsicInst.h>
#include <llvm/IR/Module.h>

#include <optional>

#include "compiler/array_indexes.h"
#include "compiler/clang/red_zones.h"

namespace heddle::compiler {
namespace {

struct VariableScope {
  std::vector<llvm::IntrinsicInst*> markers;
  bool ends_before_access = false;  // Otherwise the runtime sees the end of the frame.
};

using VariableScopes = llvm::MapVector<llvm::AllocaInst*, VariableScope>;

// Returns nothing if a marker may refer to several variables.
std::optional<VariableScopes> find_scopes(llvm::Function& function) {
  llvm::df_iterator_default_set<llvm::BasicBlock*> blocks_before_access;
  for (llvm::BasicBlock& block : function) {
    if (llvm::none_of(block, may_access_memory)) continue;
    for (llvm::BasicBlock* predecessor : predecessors(&block)) {
      llvm::for_each(inverse_depth_first_ext(predecessor, blocks_before_access), [](auto) {});
    }
  }
  VariableScopes scopes;
  for (llvm::BasicBlock& block : function) {
    bool precedes_access = blocks_before_access.contains(&block);
    for (llvm::Instruction& instruction : reverse(block)) {
      precedes_access |= may_access_memory(instruction);
      if (!instruction.isLifetimeStartOrEnd()) continue;
      auto* marker = llvm::cast<llvm::IntrinsicInst>(&instruction);
      auto* variable = llvm::dyn_cast<llvm::AllocaInst>(
          marker->getArgOperand(marker->arg_size() - 1)->stripPointerCasts());
      if (variable == nullptr) return std::nullopt;
      scopes[variable].markers.push_back(marker);
      scopes[variable].ends_before_access |=
          precedes_access && marker->getIntrinsicID() == llvm::Intrinsic::lifetime_end;
    }
  }
  return scopes;
}

// Calls `name` with the canonical frame address, `numbers` and, unless it is null, `address` and
// `size`.
void insert_mark(llvm::Instruction& next, const char* name, llvm::ArrayRef<size_t> numbers,
                 llvm::Value* address = nullptr, uint64_t size = 0) {
  llvm::IRBuilder<> builder(&next);
  llvm::Module& unit = *next.getModule();
  llvm::Type* pointer_type = builder.getInt8Ty()->getPointerTo();
  llvm::Value* return_slot = builder.CreateIntrinsic(
      llvm::Intrinsic::addressofreturnaddress, {pointer_type}, llvm::ArrayRef<llvm::Value*>());
  std::vector<llvm::Value*> arguments = {
      builder.CreateConstGEP1_64(builder.getInt8Ty(), return_slot, sizeof(uint64_t))};
  for (const size_t number : numbers) arguments.push_back(builder.getInt32(number));
  if (address != nullptr) {
    arguments.insert(arguments.end(),
                     {builder.CreatePointerCast(address, pointer_type), builder.getInt32(size)});
  }
  std::vector<llvm::Type*> types(arguments.size());
  llvm::transform(arguments, types.begin(), std::mem_fn(&llvm::Value::getType));
  builder
      .CreateCall(unit.getOrInsertFunction(
                      name, llvm::FunctionType::get(builder.getVoidTy(), types, false)),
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

// Returns the instructions before which the function's frame ends.
std::vector<llvm::Instruction*> list_frame_exits(llvm::Function& function) {
  std::vector<llvm::Instruction*> exits;
  for (llvm::BasicBlock& block : function) {
    if (!llvm::isa<llvm::ReturnInst, llvm::ResumeInst>(block.getTerminator())) continue;
    llvm::Instruction* tail_call = block.getTerminatingMustTailCall();
    exits.push_back(tail_call != nullptr ? tail_call : block.getTerminator());
  }
  return exits;
}

std::vector<llvm::AllocaInst*> list_arrays(llvm::Function& function) {
  std::vector<llvm::AllocaInst*> arrays;
  for (llvm::Instruction& instruction : function.getEntryBlock()) {
    auto* variable = llvm::dyn_cast<llvm::AllocaInst>(&instruction);
    if (variable != nullptr && needs_red_zone(*variable)) arrays.push_back(variable);
  }
  return arrays;
}

void insert_scope_marks(llvm::Function& function, const VariableScopes& scopes,
                        size_t entry_count) {
  const std::vector<llvm::Instruction*> longjmp_targets = list_longjmp_targets(function);
  size_t number = 0;
  for (const auto& [variable, scope] : scopes) {
    ++number;
    for (llvm::Instruction* target : longjmp_targets) {
      insert_mark(*target, "__heddle_begin_scope", {number});
    }
    const uint64_t size =
        function.getParent()->getDataLayout().getTypeAllocSize(variable->getAllocatedType());
    for (llvm::IntrinsicInst* marker : scope.markers) {
      if (marker->getIntrinsicID() == llvm::Intrinsic::lifetime_end) {
        insert_mark(*marker, "__heddle_end_scope", {number, entry_count}, variable, size);
      } else {
        insert_mark(*marker, "__heddle_begin_scope", {number});
      }
    }
  }
}

}  // namespace

bool may_access_memory(const llvm::Instruction& instruction) {
  return instruction.mayReadOrWriteMemory() && !instruction.isLifetimeStartOrEnd() &&
         !llvm::isa_and_nonnull<llvm::AllocaInst>(llvm::getLoadStorePointerOperand(&instruction));
}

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

void mark_variable_scopes(llvm::Function& function) {
  const std::optional<VariableScopes> all_scopes = find_scopes(function);
  if (!all_scopes) return;
  VariableScopes scopes = *all_scopes;
  scopes.remove_if([](const auto& entry) {
    return !entry.second.ends_before_access || !entry.first->isStaticAlloca() ||
           entry.first->isArrayAllocation() || !may_escape(entry.first);
  });
  const std::vector<llvm::AllocaInst*> arrays = list_arrays(function);
  const size_t entry_count = scopes.size() + arrays.size();
  if (entry_count == 0) return;
  insert_scope_marks(function, scopes, entry_count);
  // A variable without markers shares its stack slot with no other.
  for (const auto& [variable, scope] : *all_scopes) {
    if (scopes.count(variable) == 0 && !needs_red_zone(*variable)) continue;
    for (llvm::IntrinsicInst* marker : scope.markers) marker->eraseFromParent();
  }
  size_t number = scopes.size();
  for (llvm::AllocaInst* array : arrays) {
    const uint64_t size =
        function.getParent()->getDataLayout().getTypeAllocSize(array->getAllocatedType());
    llvm::Instruction* red_zone = add_local_red_zone(*array);
    if (size > kMinStackSize) {
      insert_mark(*red_zone->getNextNode(), "__heddle_check_large_array", {size});
    }
    insert_mark(*red_zone->getNextNode(), "__heddle_add_frame_red_zone", {++number, entry_count},
                red_zone, kRedZoneSize);
  }
  for (llvm::Instruction* exit : list_frame_exits(function)) {
    insert_mark(*exit, "__heddle_leave_frame", {entry_count});
  }
}

}  // namespace heddle::compiler
