// Finds the functions that the wrappers did not compile. An acquire load or a release store in one
// of them is an ordinary move, so only a run can tell whether threads communicate through it.
#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "execution/program/elf_file.h"

namespace heddle {

struct UninstrumentedFunction {
  std::string name;
  std::string source_name;  // Empty if it is unknown.
  uint64_t begin_address = 0;
  uint64_t end_address = 0;
  bool is_standard_template = false;
  bool has_instrumented_caller = false;
};

struct CodeClassification {
  // From begin to end address: the instrumented functions and inline assembly, and GoogleTest.
  std::multimap<uint64_t, uint64_t> unmonitored_ranges;
  // The other code that is not exempt and accesses memory other than the stack.
  std::vector<UninstrumentedFunction> uninstrumented_functions;
};

// Whether any object file in `binary` was compiled with -fsanitize=thread.
bool has_instrumentation(const ElfFile& binary);

// Returns the functions that the GCC plugin of an earlier release may have miscompiled.
std::vector<std::string> list_outdated_functions(const ElfFile& binary);

// Returns the functions that have the attribute no_sanitize("thread"), without their names.
std::vector<ElfSymbol> list_unsanitized_functions(const ElfFile& binary);

// Whether `address` is in a function of a test framework's prebuilt library that has lost its
// symbol to a definition of the program, as with Clang and a library that GCC has compiled.
bool is_overridden_framework_function(const ElfFile& binary, uint64_t address);

// A function counts as instrumented if a symbol or its unwind information gives its extent, and it
// contains the compiler plugins' marker.
CodeClassification classify_code(const ElfFile& binary);

// Returns the functions and variables of `library` that are among `imported_names`, without
// exempt code and standard templates.
std::vector<std::string> list_used_exports(const ElfFile& library,
                                           const std::set<std::string_view>& imported_names);

}  // namespace heddle
