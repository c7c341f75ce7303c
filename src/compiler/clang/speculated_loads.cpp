#include "compiler/clang/speculated_loads.h"

#include <llvm/IR/IRBuilder.h>
#include <llvm/IR/InlineAsm.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/Module.h>

namespace heddle::compiler {
namespace {

// LLVM appends digits to make a name unique.
bool is_speculated_load(const llvm::Instruction& instruction) {
  const std::string_view name = instruction.getName().rtrim("0123456789");
  return llvm::isa<llvm::LoadInst>(instruction) &&
         (name.ends_with(".val") || name.find(".sroa.speculate.load.") != std::string_view::npos);
}

// Returns the condition under which `terminator` continues with `successor`.
llvm::Value* create_edge_condition(llvm::IRBuilder<>& builder, llvm::Instruction& terminator,
                                   const llvm::BasicBlock* successor) {
  if (auto* dispatch = llvm::dyn_cast<llvm::SwitchInst>(&terminator)) {
    const bool is_default = dispatch->getDefaultDest() == successor;
    llvm::Value* has_match = builder.getFalse();
    for (const auto& entry : dispatch->cases()) {
      if ((entry.getCaseSuccessor() == successor) == is_default) continue;
      has_match = builder.CreateOr(
          builder.CreateICmpEQ(dispatch->getCondition(), entry.getCaseValue()), has_match);
    }
    return is_default ? builder.CreateNot(has_match) : has_match;
  }
  auto* branch = llvm::dyn_cast<llvm::BranchInst>(&terminator);
  if (branch == nullptr || branch->getParent()->getUniqueSuccessor() != nullptr) {
    return builder.getTrue();
  }
  return branch->getSuccessor(0) == successor ? branch->getCondition()
                                              : builder.CreateNot(branch->getCondition());
}

bool is_defined_before(const llvm::Value* value, const llvm::LoadInst& load) {
  const auto* definition = llvm::dyn_cast<llvm::Instruction>(value);
  return definition == nullptr || definition->getParent() != load.getParent() ||
         definition->comesBefore(&load);
}

// Returns a condition that is true whenever the value of `load` is used.
llvm::Value* create_use_condition(llvm::IRBuilder<>& builder, llvm::LoadInst& load) {
  llvm::Value* is_used = builder.getTrue();
  // An undefined condition must still select a valid address.
  const auto require_condition = [&](llvm::Value* condition) {
    if (llvm::isa<llvm::Constant>(condition)) return;
    is_used = builder.CreateAnd(builder.CreateFreeze(condition), is_used);
  };
  for (llvm::Instruction* value = &load; value->hasOneUser();) {
    llvm::Instruction* user = value->user_back();
    if (auto* join = llvm::dyn_cast<llvm::PHINode>(user)) {
      llvm::Instruction& terminator = *load.getParent()->getTerminator();
      const auto is_from_load = [&](const llvm::Use& use) {
        return join->getIncomingBlock(use) == load.getParent();
      };
      if (all_of(value->uses(), is_from_load) &&
          is_defined_before(terminator.getOperand(0), load)) {
        require_condition(create_edge_condition(builder, terminator, join->getParent()));
      }
      break;
    }
    if (user->getParent() != load.getParent() ||
        !llvm::isa<llvm::SelectInst, llvm::CastInst, llvm::CmpInst, llvm::BinaryOperator>(user) ||
        user->isIntDivRem()) {
      break;
    }
    auto* selection = llvm::dyn_cast<llvm::SelectInst>(user);
    if (selection != nullptr && value->hasOneUse() &&
        !selection->getCondition()->getType()->isVectorTy() &&
        is_defined_before(selection->getCondition(), load)) {
      llvm::Value* condition = selection->getCondition();
      require_condition(selection->getTrueValue() == value ? condition
                                                           : builder.CreateNot(condition));
    }
    value = user;
  }
  return is_used;
}

void guard_load(llvm::LoadInst& load) {
  load.setName("");
  llvm::IRBuilder<> builder(&load);
  llvm::Value* is_used = create_use_condition(builder, load);
  if (llvm::isa<llvm::Constant>(is_used)) return;
  auto* zero = new llvm::GlobalVariable(*load.getModule(), load.getType(), true,
                                        llvm::GlobalValue::PrivateLinkage,
                                        llvm::Constant::getNullValue(load.getType()));
  zero->setAlignment(load.getAlign());
  llvm::Type* type = load.getPointerOperandType();
  llvm::Value* pointer = builder.CreateSelect(is_used, load.getPointerOperand(), zero);
  // The optimizer cannot see through this copy, and so cannot speculate the load again.
  llvm::CallInst* copy = builder.CreateCall(
      llvm::InlineAsm::get(llvm::FunctionType::get(type, {type}, false), "", "=r,0", false),
      {pointer});
  copy->setDoesNotAccessMemory();
  copy->setDoesNotThrow();
  copy->addFnAttr(llvm::Attribute::WillReturn);
  load.setOperand(llvm::LoadInst::getPointerOperandIndex(), copy);
  load.dropUnknownNonDebugMetadata();
}

}  // namespace

void guard_speculated_loads(llvm::Function& function) {
  for (llvm::Instruction& instruction : instructions(function)) {
    if (is_speculated_load(instruction) && llvm::getLoadStoreAddressSpace(&instruction) == 0) {
      guard_load(llvm::cast<llvm::LoadInst>(instruction));
    }
  }
}

}  // namespace heddle::compiler
