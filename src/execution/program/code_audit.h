// Applies allow_uninstrumented to the code of a program that the runtime cannot see.
#pragma once

#include <string>
#include <vector>

#include "execution/program/elf_file.h"
#include "execution/program/manifest.h"

namespace heddle {

struct NamedBinary {
  std::string name;
  ElfFile file;
};

// `binaries` are the executable and then its libraries, without the system libraries. Sets
// `uninstrumented_functions` and `monitored_code` of `manifest`. Throws kInvalidInput for an
// invisible atomic operation in code that none of `allowed_patterns` matches, and for code that an
// earlier release's GCC plugin has compiled.
void audit_program_code(const std::vector<NamedBinary>& binaries, const ElfFile& runtime,
                        const std::vector<std::string>& allowed_patterns, Manifest& manifest);

}  // namespace heddle
