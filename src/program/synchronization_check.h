// Finds synchronization that the runtime cannot see. Exploring around it would omit interleavings
// and still report "complete".
#pragma once

#include <map>
#include <set>
#include <string>

#include "program/elf_file.h"

namespace heddle {

// Maps the name of a function or source file to what it does, such as "executes `lock xadd`".
using InvisibleSynchronization = std::map<std::string, std::string>;

// `binary` is an executable or a library other than a system library. `runtime` is the Heddle
// runtime that it will run with.
InvisibleSynchronization find_invisible_synchronization(const ElfFile& binary,
                                                        const ElfFile& runtime);

// Whether any object file in `binary` was compiled with -fsanitize=thread.
bool has_instrumentation(const ElfFile& binary);

// Returns the C and C++ sources of `binary`, GoogleTest's aside, that have no instrumentation. It
// is empty if the local symbols were stripped.
std::set<std::string> list_uninstrumented_sources(const ElfFile& binary);

}  // namespace heddle
