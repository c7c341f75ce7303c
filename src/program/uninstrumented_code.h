// Finds the functions that the wrappers did not compile. An acquire load or a release store in one
// of them is an ordinary move, so only the user can tell that threads do not synchronize through
// it.
#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>

#include "program/elf_file.h"

namespace heddle {

// Maps the name of a function to the name of its source file, which is empty if it is unknown.
using UninstrumentedFunctions = std::map<std::string, std::string>;

// Whether any object file in `binary` was compiled with -fsanitize=thread.
bool has_instrumentation(const ElfFile& binary);

// Whether `binary` has the list of instrumented functions that the compiler plugins write.
bool has_function_table(const ElfFile& binary);

// Returns the functions of `binary` that are not in that list and that access memory other than the
// stack.
UninstrumentedFunctions list_uninstrumented_functions(const ElfFile& binary);

// Returns the functions and variables of `library` that are among `imported_names`.
UninstrumentedFunctions list_used_exports(const ElfFile& library,
                                          const std::set<std::string_view>& imported_names);

}  // namespace heddle
