#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

namespace llvm {
class ArrayType;
class DICompositeType;
class Module;
class StructType;
class Type;
class Value;
}  // namespace llvm

namespace heddle::compiler {

// Recovers what the types of the source say and LLVM's types do not.
class StructureLayouts {
 public:
  explicit StructureLayouts(const llvm::Module& unit) : unit_(unit) {}

  // Whether no member of the source's structure is known to follow the element `index` of `type`.
  bool is_last_member(llvm::StructType& type, uint64_t index);

  // Whether `pointer` is the constant address of a global variable, or of one of its members or
  // elements, that has the size of `type`.
  bool is_part_of_global(const llvm::Value* pointer, llvm::Type* type) const;

  // Returns null unless `pointer` is the address of a variable or member that is an array of known
  // extent. A row of a matrix is none, since a pointer may pass from one row to the next.
  llvm::ArrayType* find_array_type(llvm::Value* pointer);

 private:
  bool may_end_with_padding(llvm::StructType& type) const;
  bool is_last_element_described(llvm::StructType& type);

  const llvm::Module& unit_;
  std::optional<std::multimap<std::string, const llvm::DICompositeType*>> descriptions_by_name_;
};

}  // namespace heddle::compiler
