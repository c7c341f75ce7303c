// Finds the functions that the wrappers did not compile. An acquire load or a release store in one
// of them is an ordinary move, so only a run can tell whether threads communicate through it.
#pragma once

#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "program/elf_file.h"

namespace heddle {

struct UninstrumentedFunction {
  std::string name;
  std::string source_name;  // Empty if it is unknown.
  uint64_t begin_address = 0;
  uint64_t end_address = 0;
  bool is_standard_template = false;
};

// Whether any object file in `binary` was compiled with -fsanitize=thread.
bool has_instrumentation(const ElfFile& binary);

// Whether `binary` has the list of instrumented functions that the compiler plugins write.
bool has_function_table(const ElfFile& binary);

// Returns the functions in that list, and those of GoogleTest.
std::vector<ElfSymbol> list_unmonitored_symbols(const ElfFile& binary);

// Returns the functions of `binary` that are not in that list and that access memory other than the
// stack, by ascending address.
std::vector<UninstrumentedFunction> list_uninstrumented_functions(const ElfFile& binary);

// Returns the functions and variables of `library` that are among `imported_names`, without
// exempt code and standard templates.
std::vector<std::string> list_used_exports(const ElfFile& library,
                                           const std::set<std::string_view>& imported_names);

}  // namespace heddle
