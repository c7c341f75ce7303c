// Applies allow_uninstrumented to the code of a program that the runtime cannot see.
#pragma once

#include <string>
#include <vector>

#include "program/elf_file.h"

namespace heddle {

struct NamedBinary {
  std::string name;
  ElfFile file;
};

// `binaries` are the executable and then its libraries, without the system libraries. Returns the
// descriptions of the accepted code, for the report. Throws kInvalidInput for code that can hide
// synchronization and that none of `allowed_patterns` matches.
std::vector<std::string> audit_program_code(const std::vector<NamedBinary>& binaries,
                                            const ElfFile& runtime,
                                            const std::vector<std::string>& allowed_patterns);

}  // namespace heddle
