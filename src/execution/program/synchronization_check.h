// Finds synchronization that the runtime cannot see. Exploring around it would omit interleavings
// and still report "complete".
#pragma once

#include <map>
#include <string>

#include "execution/program/elf_file.h"

namespace heddle {

// Maps the name of a function or source file to what it does, such as "executes `lock xadd`".
using InvisibleSynchronization = std::map<std::string, std::string>;

// `binary` is an executable or a library other than a system library. `runtime` is the Heddle
// runtime that it will run with.
InvisibleSynchronization find_invisible_synchronization(const ElfFile& binary,
                                                        const ElfFile& runtime);

}  // namespace heddle
