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
#include "compiler/clang/structure_layout.h"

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

bool has_parameters(const llvm::Function& function) {
  return function.arg_size() > (is_member_function(&function) ? 1U : 0U);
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
  if (call == nullptr || takes_address_only(call->getCalledOperand()->getName())) return {};
  const unsigned object_position = call->hasStructRetAttr() ? 1 : 0;
  llvm::SmallVector<llvm::Value*, 2> pointers;
  for (unsigned position = 0; position < call->arg_size(); ++position) {
    const bool is_reference = call->getAttributes().getParamDereferenceableBytes(position) != 0;
    if (is_reference ||
        (position == object_position && is_member_function(call->getCalledFunction()))) {
      pointers.push_back(call->getArgOperand(position));
    }
  }
  return pointers;
}

// Returns the stores to the local variable that `value` is loaded from, if it has no other uses.
llvm::SmallVector<llvm::StoreInst*, 2> list_stores(llvm::Value* value) {
  auto* load = llvm::dyn_cast<llvm::LoadInst>(value);
  auto* variable =
      load != nullptr ? llvm::dyn_cast<llvm::AllocaInst>(load->getPointerOperand()) : nullptr;
  if (variable == nullptr || !llvm::isAllocaPromotable(variable)) return {};
  llvm::SmallVector<llvm::StoreInst*, 2> stores;
  for (llvm::User* user : variable->users()) {
    if (auto* store = llvm::dyn_cast<llvm::StoreInst>(user)) stores.push_back(store);
  }
  return stores;
}

// Returns the index that array_indexes.h defines for a range of bytes, computed before `access`.
llvm::Value* create_extreme_index(llvm::Instruction& access, llvm::Value* pointer,
                                  llvm::Value* size, llvm::Value* array,
                                  const llvm::ArrayType& type) {
  llvm::IRBuilder<> builder(&access);
  llvm::Module& unit = *access.getModule();
  llvm::Type* word_type = builder.getInt64Ty();
  llvm::Value* zero = builder.getInt64(0);
  llvm::Value* distance =
      size->getType()->isPointerTy()
          ? builder.CreateCall(unit.getOrInsertFunction("strlen", word_type, size->getType()), size)
          : builder.CreateSub(builder.CreateZExtOrTrunc(size, word_type), builder.getInt64(1));
  llvm::Value* offset = builder.CreateSub(builder.CreatePtrToInt(pointer, word_type),
                                          builder.CreatePtrToInt(array, word_type));
  offset = builder.CreateAdd(
      offset, builder.CreateSelect(builder.CreateICmpSLT(offset, zero), zero, distance));
  offset = builder.CreateSelect(builder.CreateIsNull(size), zero, offset);
  return builder.CreateSDiv(
      offset, builder.getInt64(unit.getDataLayout().getTypeAllocSize(type.getElementType())));
}

class UnitChecker {
 public:
  explicit UnitChecker(const llvm::Module& unit) : layouts_(unit) {}

  // Inserts the checks of `function`, once. Returns those that are left to its callers.
  std::vector<IndexParameter> check_function(llvm::Function& function);
  StructureLayouts& get_layouts() { return layouts_; }

 private:
  StructureLayouts layouts_;
  llvm::DenseMap<const llvm::Function*, std::vector<IndexParameter>> index_parameters_;
};

class IndexCollector {
 public:
  IndexCollector(llvm::Function& function, UnitChecker& unit)
      : unit_(unit), dominators_(function) {}

  void add_instruction(llvm::Instruction& instruction) {
    if (!dominators_.isReachableFromEntry(instruction.getParent())) return;
    access_ = &instruction;
    for (llvm::Value* pointer : list_accessed_pointers(instruction)) add_access(pointer);
    if (auto* call = llvm::dyn_cast<llvm::CallBase>(&instruction)) add_operands(*call);
    if (auto* exit = llvm::dyn_cast<llvm::ReturnInst>(&instruction)) add_result(*exit);
  }

  const std::vector<IndexParameter>& get_index_parameters() const { return index_parameters_; }
  const std::vector<IndexCheck>& get_checks() const { return checks_; }

 private:
  void add_access(llvm::Value* pointer) {
    accessed_pointer_ = pointer;
    add_pointer(pointer);
  }

  void add_operands(llvm::CallBase& call) {
    llvm::StringRef name = call.getCalledOperand()->getName();
    if (llvm::isa<llvm::MemIntrinsic>(call)) name = name.split('.').second.split('.').first;
    const MemoryFunction* function = find_memory_function(
        name, llvm::isa<llvm::MemIntrinsic>(call) ? call.arg_size() - 1 : call.arg_size());
    if (function == nullptr) return;
    for (unsigned position = 0; position < function->operand_count; ++position) {
      add_range(call.getArgOperand(position), call.getArgOperand(function->argument_count - 1),
                function->may_span_members());
    }
  }

  // `size` may be a string of that size.
  void add_range(llvm::Value* pointer, llvm::Value* size, bool may_span_members = false) {
    bool is_constant = llvm::isa<llvm::ConstantInt>(size);
    llvm::Value* array = pointer;
    llvm::ArrayType* type = nullptr;
    while ((type = unit_.get_layouts().find_array_type(array)) == nullptr) {
      if (auto* element = llvm::dyn_cast<llvm::GEPOperator>(array)) {
        is_constant &= element->hasAllConstantIndices();
      }
      array = llvm::isa<llvm::GEPOperator, llvm::BitCastOperator>(array)
                  ? llvm::cast<llvm::User>(array)->getOperand(0)
                  : find_stored_value(array);
      if (array == nullptr) return;
    }
    if (!is_constant && !(may_span_members && llvm::isa<llvm::GEPOperator>(array))) {
      add_index(create_extreme_index(*access_, pointer, size, array, *type),
                type->getNumElements());
    }
  }

  void add_result(llvm::ReturnInst& exit) {
    const llvm::Function& accessor = *exit.getFunction();
    if (accessor.getAttributes().getRetDereferenceableBytes() == 0) return;  // No reference.
    // Several return statements store their results in a variable that the source does not declare.
    const auto stores = list_stores(exit.getReturnValue());
    if (stores.empty() || stores.front()->getPointerOperand()->isUsedByMetadata()) {
      leaves_parameters_to_callers_ = !accessor.hasExternalLinkage() && !accessor.hasAddressTaken();
      add_access(exit.getReturnValue());
    } else {
      for (llvm::StoreInst* store : stores) {
        access_ = store;
        if (dominators_.isReachableFromEntry(store->getParent())) {
          add_access(store->getValueOperand());
        }
      }
    }
    leaves_parameters_to_callers_ = false;
  }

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
    if (llvm::Value* stored_pointer = find_stored_value(pointer)) add_pointer(stored_pointer);
    auto* call = llvm::dyn_cast<llvm::CallBase>(pointer);
    if (call != nullptr && call->getCalledFunction() != nullptr) add_accessor_call(*call);
    return nullptr;
  }

  void add_accessor_call(llvm::CallBase& call) {
    llvm::Function& accessor = *call.getCalledFunction();
    for (const auto& [position, length] : unit_.check_function(accessor)) {
      add_index(call.getArgOperand(position), length);
    }
    if (call.arg_size() == 2) {
      add_index(call.getArgOperand(1), parse_standard_array_length(accessor.getName()));
    }
  }

  llvm::Type* add_element(llvm::GEPOperator& element) {
    const auto* offset = element.getNumIndices() < 2
                             ? nullptr
                             : llvm::dyn_cast<llvm::ConstantInt>(element.getOperand(1));
    if (offset == nullptr || !offset->isZero()) {  // This is pointer arithmetic.
      if (!leaves_parameters_to_callers_) {
        add_range(accessed_pointer_, llvm::IRBuilder<>(access_).getInt64(1));
      }
      return nullptr;
    }
    llvm::Type* type = element.getSourceElementType();
    bool is_bounded = add_pointer(element.getPointerOperand()) == type ||
                      unit_.get_layouts().is_part_of_global(element.getPointerOperand(), type);
    for (llvm::Value* index : llvm::drop_begin(element.operands(), 2)) {
      if (auto* structure = llvm::dyn_cast<llvm::StructType>(type)) {
        is_bounded |= !unit_.get_layouts().is_last_member(
            *structure, llvm::cast<llvm::ConstantInt>(index)->getZExtValue());
      } else if (is_bounded && type->isArrayTy() && llvm::isa<llvm::Instruction>(element)) {
        // The indexes of a constant are not checked, since pointer arithmetic is folded into them.
        add_index(index, type->getArrayNumElements());
      }
      type = llvm::GetElementPtrInst::getTypeAtIndex(type, index);
    }
    return is_bounded ? type : nullptr;
  }

  // Follows a local reference, or a local variable that is assigned once. Returns null otherwise.
  llvm::Value* find_stored_value(llvm::Value* value) const {
    const auto stores = list_stores(value);
    return stores.size() == 1 && dominators_.dominates(stores[0], llvm::cast<llvm::LoadInst>(value))
               ? stores[0]->getValueOperand()
               : nullptr;
  }

  // Returns the parameter whose value `index` is, or null.
  const llvm::Argument* find_parameter(llvm::Value* index) const {
    if (llvm::isa<llvm::SExtInst, llvm::ZExtInst>(index)) {
      index = llvm::cast<llvm::CastInst>(index)->getOperand(0);
    }
    return llvm::dyn_cast_or_null<llvm::Argument>(find_stored_value(index));
  }

  void add_index(llvm::Value* index, uint64_t length) {
    const auto* constant = llvm::dyn_cast<llvm::ConstantInt>(index);
    if (length == 0 || (constant != nullptr && !constant->uge(length))) return;
    if (const auto* parameter = leaves_parameters_to_callers_ ? find_parameter(index) : nullptr) {
      index_parameters_.push_back({parameter->getArgNo(), length});
    } else if (!leaves_parameters_to_callers_ || !has_parameters(*access_->getFunction())) {
      checks_.push_back({access_, index, length});
    }
  }

  UnitChecker& unit_;
  llvm::DominatorTree dominators_;
  llvm::Instruction* access_ = nullptr;
  llvm::Value* accessed_pointer_ = nullptr;
  bool leaves_parameters_to_callers_ = false;
  std::vector<IndexCheck> checks_;
  std::vector<IndexParameter> index_parameters_;
};

void insert_index_check(const IndexCheck& check) {
  llvm::IRBuilder<> builder(check.access);
  // An accessor's argument has no sign. A valid index below 2^31 keeps its value either way.
  const bool is_signed = check.index->getType()->getIntegerBitWidth() >= 32;
  llvm::Value* index = builder.CreateIntCast(check.index, builder.getInt64Ty(), is_signed);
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

std::vector<IndexParameter> UnitChecker::check_function(llvm::Function& function) {
  if (!function.isDeclaration() && index_parameters_.try_emplace(&function).second) {
    IndexCollector collector(function, *this);
    for (llvm::BasicBlock& block : function) {
      for (llvm::Instruction& instruction : block) collector.add_instruction(instruction);
    }
    llvm::for_each(collector.get_checks(), insert_index_check);
    index_parameters_[&function] = collector.get_index_parameters();
  }
  return index_parameters_.lookup(&function);
}

}  // namespace

void check_array_indexes(llvm::Module& unit) {
  UnitChecker checker(unit);
  for (llvm::Function& function : unit) checker.check_function(function);
}

}  // namespace heddle::compiler
