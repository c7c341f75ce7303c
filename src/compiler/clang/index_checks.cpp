#include "compiler/clang/index_checks.h"

#include <llvm/IR/DebugInfoMetadata.h>
#include <llvm/IR/Dominators.h>
#include <llvm/IR/IRBuilder.h>
#include <llvm/IR/IntrinsicInst.h>
#include <llvm/IR/Module.h>
#include <llvm/IR/Operator.h>
#include <llvm/Transforms/Utils/BasicBlockUtils.h>
#include <llvm/Transforms/Utils/PromoteMemToReg.h>

#include "compiler/array_indexes.h"

namespace heddle::compiler {
namespace {

struct IndexCheck {
  llvm::Instruction* access;
  llvm::Value* index;
  uint64_t length;
};

// Only a function that the unit defines has the debug information for this.
bool is_member_function(const llvm::Function* function) {
  if (function == nullptr || function->getSubprogram() == nullptr) return false;
  const auto types = function->getSubprogram()->getType()->getTypeArray();
  return types.size() > 1 && types[1] != nullptr && types[1]->isObjectPointer();
}

llvm::SmallVector<llvm::Value*, 2> list_accessed_pointers(llvm::Instruction& instruction) {
  if (llvm::Value* pointer = llvm::getLoadStorePointerOperand(&instruction)) return {pointer};
  if (llvm::isa<llvm::AtomicRMWInst, llvm::AtomicCmpXchgInst>(instruction)) {
    return {instruction.getOperand(0)};
  }
  if (auto* copy = llvm::dyn_cast<llvm::MemCpyInst>(&instruction)) {
    const auto* size = llvm::dyn_cast<llvm::ConstantInt>(copy->getLength());
    if (size != nullptr && !size->isZero()) return {copy->getRawDest(), copy->getRawSource()};
  }
  auto* call = llvm::dyn_cast<llvm::CallBase>(&instruction);
  if (call == nullptr || !is_member_function(call->getCalledFunction())) return {};
  return {call->getArgOperand(call->hasStructRetAttr() ? 1 : 0)};
}

// Clang may append padding, as an array of bytes.
bool is_last_member(const llvm::StructType& type, uint64_t index) {
  const llvm::Type* last = type.elements().back();
  const bool may_be_padding =
      (last->isArrayTy() ? last->getArrayElementType() : last)->isIntegerTy(8);
  return index + (may_be_padding ? 2 : 1) >= type.getNumElements();
}

class IndexCollector {
 public:
  explicit IndexCollector(llvm::Function& function) : dominators_(function) {}

  void add_instruction(llvm::Instruction& instruction) {
    if (!dominators_.isReachableFromEntry(instruction.getParent())) return;
    access_ = &instruction;
    for (llvm::Value* pointer : list_accessed_pointers(instruction)) add_pointer(pointer);
  }

  const std::vector<IndexCheck>& get_checks() const { return checks_; }

 private:
  // Returns the type of the object at `pointer`, or null if the object may be longer than its type,
  // as the last member of a structure behind a pointer may.
  llvm::Type* add_pointer(llvm::Value* pointer) {
    if (auto* variable = llvm::dyn_cast<llvm::AllocaInst>(pointer))
      return variable->getAllocatedType();
    if (auto* variable = llvm::dyn_cast<llvm::GlobalVariable>(pointer))
      return variable->getValueType();
    if (auto* element = llvm::dyn_cast<llvm::GEPOperator>(pointer)) return add_element(*element);
    if (auto* cast = llvm::dyn_cast<llvm::BitCastOperator>(pointer))
      add_pointer(cast->getOperand(0));
    if (auto* load = llvm::dyn_cast<llvm::LoadInst>(pointer)) add_stored_pointer(*load);
    auto* call = llvm::dyn_cast<llvm::CallBase>(pointer);
    if (call != nullptr && call->getCalledFunction() != nullptr && call->arg_size() == 2) {
      add_index(call->getArgOperand(1),
                parse_standard_array_length(call->getCalledFunction()->getName()));
    }
    return nullptr;
  }

  llvm::Type* add_element(llvm::GEPOperator& element) {
    const auto* offset = element.getNumIndices() < 2
                             ? nullptr
                             : llvm::dyn_cast<llvm::ConstantInt>(element.getOperand(1));
    if (offset == nullptr || !offset->isZero()) return nullptr;  // This is pointer arithmetic.
    llvm::Type* type = element.getSourceElementType();
    bool is_bounded = add_pointer(element.getPointerOperand()) == type ||
                      is_whole_global(element.getPointerOperand(), type);
    for (llvm::Value* index : llvm::drop_begin(element.operands(), 2)) {
      if (const auto* structure = llvm::dyn_cast<llvm::StructType>(type)) {
        is_bounded |=
            !is_last_member(*structure, llvm::cast<llvm::ConstantInt>(index)->getZExtValue());
      } else if (is_bounded && type->isArrayTy() && llvm::isa<llvm::Instruction>(element)) {
        // The indexes of a constant are not checked, since pointer arithmetic is folded into them.
        add_index(index, type->getArrayNumElements());
      }
      type = llvm::GetElementPtrInst::getTypeAtIndex(type, index);
    }
    return is_bounded ? type : nullptr;
  }

  // A global variable has the type of its initializer, which may differ from the declared `type`.
  bool is_whole_global(llvm::Value* pointer, llvm::Type* type) const {
    const auto* variable = llvm::dyn_cast<llvm::GlobalVariable>(pointer->stripPointerCasts());
    const llvm::DataLayout& layout = access_->getModule()->getDataLayout();
    return variable != nullptr && variable->hasInitializer() &&
           layout.getTypeAllocSize(variable->getValueType()) == layout.getTypeAllocSize(type);
  }

  // Follows a local reference, or a local pointer that is assigned once.
  void add_stored_pointer(llvm::LoadInst& load) {
    auto* variable = llvm::dyn_cast<llvm::AllocaInst>(load.getPointerOperand());
    if (variable == nullptr || !llvm::isAllocaPromotable(variable)) return;
    const auto is_store = [](const llvm::User* user) { return llvm::isa<llvm::StoreInst>(user); };
    if (llvm::count_if(variable->users(), is_store) != 1) return;
    auto* store = llvm::cast<llvm::StoreInst>(*llvm::find_if(variable->users(), is_store));
    if (dominators_.dominates(store, &load)) add_pointer(store->getValueOperand());
  }

  void add_index(llvm::Value* index, uint64_t length) {
    const auto* constant = llvm::dyn_cast<llvm::ConstantInt>(index);
    if (length != 0 && (constant == nullptr || constant->uge(length))) {
      checks_.push_back({access_, index, length});
    }
  }

  llvm::DominatorTree dominators_;
  llvm::Instruction* access_ = nullptr;
  std::vector<IndexCheck> checks_;
};

void insert_index_check(const IndexCheck& check) {
  llvm::IRBuilder<> builder(check.access);
  llvm::Value* index = builder.CreateSExtOrTrunc(check.index, builder.getInt64Ty());
  llvm::Value* length = builder.getInt64(check.length);
  builder.SetInsertPoint(
      llvm::SplitBlockAndInsertIfThen(builder.CreateICmpUGE(index, length), check.access, false));
  builder.SetCurrentDebugLocation(check.access->getDebugLoc());
  llvm::CallInst* report = builder.CreateCall(
      check.access->getModule()->getOrInsertFunction(kReportIndexFunction, builder.getVoidTy(),
                                                     index->getType(), length->getType()),
      {index, length});
  report->setOnlyAccessesInaccessibleMemory();
  for (const auto attribute :
       {llvm::Attribute::NoUnwind, llvm::Attribute::Cold, llvm::Attribute::NoMerge}) {
    report->addFnAttr(attribute);
  }
}

}  // namespace

void check_array_indexes(llvm::Function& function) {
  IndexCollector collector(function);
  for (llvm::BasicBlock& block : function) {
    for (llvm::Instruction& instruction : block) collector.add_instruction(instruction);
  }
  llvm::for_each(collector.get_checks(), insert_index_check);
}

}  // namespace heddle::compiler
