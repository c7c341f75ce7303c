#include "compiler/clang/structure_layout.h"

#include <llvm/BinaryFormat/Dwarf.h>
#include <llvm/IR/DebugInfo.h>
#include <llvm/IR/DebugInfoMetadata.h>
#include <llvm/IR/Instructions.h>
#include <llvm/IR/Module.h>

namespace heddle::compiler {
namespace {

// Whether a member starts at the bit `offset`, and another one at or after the bit `end`.
bool has_member_and_successor(const llvm::DICompositeType& type, uint64_t offset, uint64_t end) {
  bool has_member = false;
  bool has_successor = false;
  for (const llvm::DINode* element : type.getElements()) {
    const auto* member = llvm::dyn_cast<llvm::DIDerivedType>(element);
    if (member == nullptr || member->getTag() != llvm::dwarf::DW_TAG_member) continue;
    has_member |= member->getOffsetInBits() == offset;
    has_successor |= member->getOffsetInBits() >= end;
  }
  return has_member && has_successor;
}

bool is_union(const llvm::Type* type) {
  const auto* structure = llvm::dyn_cast<llvm::StructType>(type);
  return structure != nullptr && structure->hasName() &&
         std::string_view(structure->getName()).starts_with("union.");
}

}  // namespace

bool StructureLayouts::is_last_member(llvm::StructType& type, uint64_t index) {
  const uint64_t successor_count = type.getNumElements() - 1 - index;
  return successor_count == 0 ||
         (successor_count == 1 && may_end_with_padding(type) && !is_last_element_described(type));
}

// Clang appends bytes to a packed type, and to one that is aligned more strictly than its members.
bool StructureLayouts::may_end_with_padding(llvm::StructType& type) const {
  const llvm::Type* last = type.elements().back();
  if (!(last->isArrayTy() ? last->getArrayElementType() : last)->isIntegerTy(8)) return false;
  const llvm::StructLayout& layout = *unit_.getDataLayout().getStructLayout(&type);
  const uint64_t size = layout.getSizeInBytes();
  const uint64_t offset = layout.getElementOffset(type.getNumElements() - 1);
  const uint64_t largest_alignment = size & -size;
  return size - offset < largest_alignment &&
         (type.isPacked() || llvm::alignTo(offset, layout.getAlignment()) != size);
}

// LLVM's name of a type is "KIND.[SCOPE::]NAME[.SUFFIX]", without template arguments. An unnamed
// type has the name of its typedef. All types with that name and size must agree.
bool StructureLayouts::is_last_element_described(llvm::StructType& type) {
  if (!type.hasName()) return false;
  if (!descriptions_by_name_) {
    descriptions_by_name_.emplace();
    llvm::DebugInfoFinder finder;
    finder.processModule(unit_);
    for (const llvm::DIType* description : finder.types()) {
      const llvm::StringRef name = description->getName().split('<').first;
      if (description->getTag() == llvm::dwarf::DW_TAG_typedef) {
        description = llvm::cast<llvm::DIDerivedType>(description)->getBaseType();
      }
      if (const auto* composite = llvm::dyn_cast_or_null<llvm::DICompositeType>(description)) {
        descriptions_by_name_->emplace(name.str(), composite);
      }
    }
  }
  llvm::StringRef name = type.getName().split('.').second.split('.').first;
  name = name.substr(name.rfind(':') + 1);
  const llvm::StructLayout& layout = *unit_.getDataLayout().getStructLayout(&type);
  const unsigned last_index = type.getNumElements() - 1;
  bool is_described = false;
  for (auto [entry, end] = descriptions_by_name_->equal_range(name.str()); entry != end; ++entry) {
    if (entry->second->getSizeInBits() != layout.getSizeInBits()) continue;
    is_described =
        has_member_and_successor(*entry->second, layout.getElementOffsetInBits(last_index - 1),
                                 layout.getElementOffsetInBits(last_index));
    if (!is_described) break;
  }
  return is_described;
}

llvm::ArrayType* StructureLayouts::find_array_type(llvm::Value* pointer) {
  llvm::Type* type = nullptr;
  if (const auto* local = llvm::dyn_cast<llvm::AllocaInst>(pointer)) {
    if (!local->isArrayAllocation()) type = local->getAllocatedType();
  } else if (const auto* global = llvm::dyn_cast<llvm::GlobalVariable>(pointer)) {
    // The linker may place further elements behind an array that another unit or a section holds.
    if (global->hasInitializer() && !global->hasSection()) type = global->getValueType();
  } else if (const auto* member = llvm::dyn_cast<llvm::GetElementPtrInst>(pointer)) {
    auto* structure = llvm::dyn_cast<llvm::StructType>(member->getSourceElementType());
    if (structure != nullptr && member->getNumIndices() == 2 &&
        !is_last_member(*structure,
                        llvm::cast<llvm::ConstantInt>(member->getOperand(2))->getZExtValue())) {
      type = member->getResultElementType();
    }
  }
  return type != nullptr && !type->isEmptyTy() ? llvm::dyn_cast<llvm::ArrayType>(type) : nullptr;
}

// The address of a first member is that of the global itself. Sizes are compared, since a global
// has the type of its initializer, which may differ from the declared one.
bool StructureLayouts::is_part_of_global(const llvm::Value* pointer, llvm::Type* type) const {
  if (!llvm::isa<llvm::Constant>(pointer)) return false;
  const llvm::DataLayout& layout = unit_.getDataLayout();
  llvm::APInt offset(layout.getIndexTypeSizeInBits(pointer->getType()), 0);
  const auto* variable = llvm::dyn_cast<llvm::GlobalVariable>(
      pointer->stripAndAccumulateConstantOffsets(layout, offset, true));
  if (variable == nullptr) return false;
  for (llvm::Type* part = variable->getValueType(); part->isAggregateType() && part->isSized();) {
    if (offset.isZero() && layout.getTypeAllocSize(part) == layout.getTypeAllocSize(type)) {
      return true;
    }
    // The other members of a union may be longer.
    if (is_union(part) || !layout.getGEPIndexForOffset(part, offset)) break;
  }
  return false;
}

}  // namespace heddle::compiler
