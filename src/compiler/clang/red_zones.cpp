#include "compiler/clang/red_zones.h"

#include <llvm/IR/IRBuilder.h>
#include <llvm/IR/Module.h>
#include <llvm/Transforms/Utils/ModuleUtils.h>

#include "compiler/array_indexes.h"

namespace heddle::compiler {
namespace {

// A union, such as that of std::string, would give too many variables a red zone.
bool ends_with_array(const llvm::Type* type) {
  const auto* structure = llvm::dyn_cast<llvm::StructType>(type);
  if (structure == nullptr) return type->isArrayTy() && type->getArrayNumElements() != 0;
  const bool is_union = structure->hasName() && structure->getName().take_front(6) == "union.";
  return !is_union && structure->getNumElements() != 0 &&
         ends_with_array(structure->elements().back());
}

llvm::StructType* append_red_zone(llvm::Type* type) {
  llvm::LLVMContext& context = type->getContext();
  return llvm::StructType::get(
      context, {type, llvm::ArrayType::get(llvm::Type::getInt8Ty(context), kRedZoneSize)});
}

llvm::Value* create_end_address(llvm::IRBuilder<>& builder, llvm::Value* begin, llvm::Type* type) {
  const llvm::DataLayout& layout = builder.GetInsertBlock()->getModule()->getDataLayout();
  return builder.CreateConstGEP1_64(
      builder.getInt8Ty(), builder.CreatePointerCast(begin, builder.getInt8Ty()->getPointerTo()),
      layout.getTypeAllocSize(type));
}

// The linker may replace any other variable by one without a red zone, or must keep its neighbours.
bool owns_storage(const llvm::GlobalVariable& variable) {
  return variable.hasInitializer() && variable.isDSOLocal() &&
         (variable.hasLocalLinkage() || variable.hasExternalLinkage()) && !variable.hasComdat() &&
         !variable.hasSection() && !variable.hasImplicitSection() && !variable.isThreadLocal() &&
         variable.getAddressSpace() == 0;
}

llvm::GlobalVariable* enlarge_global_variable(llvm::GlobalVariable& variable) {
  llvm::Module& unit = *variable.getParent();
  llvm::StructType* type = append_red_zone(variable.getValueType());
  llvm::Constant* value = llvm::ConstantStruct::get(
      type, {variable.getInitializer(), llvm::Constant::getNullValue(type->getElementType(1))});
  auto* enlarged =
      new llvm::GlobalVariable(unit, type, false, variable.getLinkage(), value, "", &variable);
  enlarged->copyAttributesFrom(&variable);
  enlarged->setAlignment(unit.getDataLayout().getPreferredAlign(&variable));
  enlarged->copyMetadata(&variable, 0);
  enlarged->takeName(&variable);
  variable.replaceAllUsesWith(llvm::ConstantExpr::getPointerCast(enlarged, variable.getType()));
  variable.eraseFromParent();
  return enlarged;
}

}  // namespace

bool needs_red_zone(const llvm::AllocaInst& variable) {
  return variable.isStaticAlloca() && !variable.isArrayAllocation() &&
         ends_with_array(variable.getAllocatedType());
}

llvm::Instruction* add_local_red_zone(llvm::AllocaInst& variable) {
  llvm::IRBuilder<> builder(&variable);
  llvm::AllocaInst* enlarged = builder.CreateAlloca(append_red_zone(variable.getAllocatedType()));
  enlarged->setAlignment(variable.getAlign());
  variable.replaceAllUsesWith(builder.CreatePointerCast(enlarged, variable.getType()));
  llvm::Value* end = create_end_address(builder, enlarged, variable.getAllocatedType());
  variable.eraseFromParent();
  return llvm::cast<llvm::Instruction>(end);
}

void add_global_red_zones(llvm::Module& unit) {
  std::vector<llvm::GlobalVariable*> variables;
  for (llvm::GlobalVariable& variable : unit.globals()) {
    if (!variable.isConstant() && owns_storage(variable) &&
        ends_with_array(variable.getValueType())) {
      variables.push_back(&variable);
    }
  }
  if (variables.empty()) return;
  llvm::Function* constructor = llvm::createSanitizerCtor(unit, "heddle.red_zones");
  llvm::IRBuilder<> builder(constructor->getEntryBlock().getTerminator());
  for (llvm::GlobalVariable* variable : variables) {
    llvm::Type* type = variable->getValueType();
    llvm::Value* end = create_end_address(builder, enlarge_global_variable(*variable), type);
    builder.CreateCall(unit.getOrInsertFunction("__heddle_add_global_red_zone", builder.getVoidTy(),
                                                end->getType(), builder.getInt64Ty()),
                       {end, builder.getInt64(kRedZoneSize)});
  }
  llvm::appendToGlobalCtors(unit, constructor, kRedZoneConstructorPriority);
}

}  // namespace heddle::compiler
