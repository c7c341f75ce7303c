// The symbol tables of a loaded object, which are read from its file.
#pragma once

#include <vector>

#include "runtime/host/support/program_objects.h"

namespace heddle::runtime {

struct CodeSymbol {
  uint64_t address;
  bool is_function;  // Otherwise it is an assembler's label without a type, and may name data.
};

// Returns the functions and labels of `object` in `code`.
std::vector<CodeSymbol> list_code_symbols(const ProgramObject& object, AddressRange code);

}  // namespace heddle::runtime
