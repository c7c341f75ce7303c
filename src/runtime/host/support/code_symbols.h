// The symbol tables of a loaded object, which are read from its file.
#pragma once

#include <functional>
#include <string_view>

#include "runtime/host/support/program_objects.h"

namespace heddle::runtime {

struct CodeSymbol {
  uint64_t address;
  uint64_t size;
  std::string_view name;  // Valid only during the visit.
  bool is_function;       // Otherwise it is an assembler's label without a type, and may name data.
};

// Visits the functions and labels of `object` in `code`.
void for_each_code_symbol(const ProgramObject& object, AddressRange code,
                          const std::function<void(const CodeSymbol&)>& visit);

}  // namespace heddle::runtime
