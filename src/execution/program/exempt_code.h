// The code without instrumentation that a program may contain, because the test's threads do not
// synchronize through it or because the runtime models it.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "execution/program/elf_file.h"
#include "runtime_api/test_frameworks.h"

namespace heddle {

bool is_test_framework_library(std::string_view file_name);
// Whether the runtime supplies the synchronization of that library.
bool is_modelled_library(std::string_view file_name);

// All names below are mangled.
using runtime_api::is_standard_library_name;

class ExemptCode {
 public:
  explicit ExemptCode(const ElfFile& binary);

  bool has_test_framework() const { return !framework_namespaces_.empty(); }
  bool is_test_framework_code(std::string_view name) const;
  bool may_lack_instrumentation(std::string_view name) const;
  bool may_have_atomic_instructions(std::string_view name) const;

 private:
  bool is_in_framework_namespace(std::string_view name) const;

  std::vector<std::string> framework_namespaces_;  // Of GoogleTest and Catch2, if they are used.
};

}  // namespace heddle
