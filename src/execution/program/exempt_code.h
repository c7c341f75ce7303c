// The code without instrumentation that a program may contain, because the test's threads do not
// synchronize through it or because the runtime models it.
#pragma once

#include <string_view>

#include "execution/program/elf_file.h"

namespace heddle {

bool is_google_test_library(std::string_view file_name);

// All names below are mangled.
bool is_standard_library_name(std::string_view name);

class ExemptCode {
 public:
  explicit ExemptCode(const ElfFile& binary);

  bool has_google_test() const { return has_google_test_; }
  bool is_google_test_code(std::string_view name) const;
  bool may_lack_instrumentation(std::string_view name) const;
  bool may_have_atomic_instructions(std::string_view name) const;

 private:
  bool has_google_test_;
};

}  // namespace heddle
