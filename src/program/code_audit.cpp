#include "program/code_audit.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"
#include "program/suppressions.h"
#include "program/synchronization_check.h"
#include "program/uninstrumented_code.h"

namespace heddle {
namespace {

constexpr size_t kMaxListedFunctionCount = 5;

void refuse_functions(const NamedBinary& binary, std::string_view cause,
                      std::vector<std::string> functions, std::string_view remedy) {
  if (functions.empty()) return;
  if (const size_t count = functions.size(); count > kMaxListedFunctionCount) {
    functions.resize(kMaxListedFunctionCount);
    functions.push_back(fmt::format("and {} more functions", count - kMaxListedFunctionCount));
  }
  throw Error(ErrorCode::kInvalidInput,
              fmt::format("{} has {}: {}; {}, or name it in allow_uninstrumented if the test's "
                          "threads do not synchronize through it",
                          binary.name, cause, fmt::join(functions, ", "), remedy));
}

class CodeAudit {
 public:
  CodeAudit(const std::vector<NamedBinary>& binaries, const std::vector<std::string>& patterns)
      : executable_(binaries.front()), patterns_(patterns) {
    for (const NamedBinary& binary : binaries) {
      if (is_uninstrumented_library(binary)) continue;
      const std::vector<std::string_view>& names = binary.file.get_imported_names();
      imported_names_.insert(names.begin(), names.end());
    }
  }

  void check_synchronization(const NamedBinary& binary, const ElfFile& runtime) {
    std::vector<std::string> refused;
    for (const auto& [function, action] : find_invisible_synchronization(binary.file, runtime)) {
      if (find_pattern(function) != nullptr || is_binary_allowed(binary)) {
        accept_code(function, binary);
      } else {
        refused.push_back(fmt::format("{} {}", function, action));
      }
    }
    refuse_functions(binary, "synchronization that Heddle cannot see", refused,
                     "compile that code with heddle-cc or heddle-c++ and replace inline assembly "
                     "with compiler atomics or intrinsics");
  }

  void check_instrumentation(const NamedBinary& binary) {
    if (is_uninstrumented_library(binary)) {
      accept_code("all functions", binary);
      if (is_binary_allowed(binary)) return;
      check_functions(binary, list_used_exports(binary.file, imported_names_));
    } else if (has_instrumentation(binary.file) && !has_function_table(binary.file)) {
      accept_code("any assembly code or uninstrumented object (rebuild it for a check)", binary);
    } else if (binary.file.read_section(".symtab").empty()) {
      accept_code("any uninstrumented object (keep the symbols for a check)", binary);
    } else if (is_binary_allowed(binary)) {
      accept_code("any uninstrumented object", binary);
    } else {
      check_functions(binary, list_uninstrumented_functions(binary.file));
    }
  }

  const std::vector<std::string>& get_accepted_code() const { return accepted_code_; }

 private:
  bool is_uninstrumented_library(const NamedBinary& binary) const {
    return &binary != &executable_ && !has_instrumentation(binary.file);
  }

  const std::string* find_pattern(const std::string& name) const {
    const auto match = std::ranges::find_if(
        patterns_, [&](const std::string& pattern) { return matches_pattern(pattern, name); });
    return match == patterns_.end() ? nullptr : &*match;
  }

  // A pattern for the functions of a queue must not accept all of queue_test.
  bool is_binary_allowed(const NamedBinary& binary) const {
    return &binary == &executable_ ? std::ranges::count(patterns_, binary.name) != 0
                                   : find_pattern(binary.name) != nullptr;
  }

  // The report names the pattern, since a library can have thousands of functions.
  void check_functions(const NamedBinary& binary, const UninstrumentedFunctions& functions) {
    std::vector<std::string> refused;
    std::set<std::string> matched_patterns;
    for (const auto& [function, source_name] : functions) {
      const std::string* pattern = find_pattern(function);
      if (pattern == nullptr) pattern = find_pattern(source_name);
      if (pattern != nullptr) {
        matched_patterns.insert(*pattern);
      } else {
        refused.push_back(source_name.empty() ? function : function + " of " + source_name);
      }
    }
    refuse_functions(binary, "code without instrumentation", refused,
                     "rebuild that code from C or C++ with heddle-cc or heddle-c++");
    for (const std::string& pattern : matched_patterns) {
      accept_code("the functions that match " + pattern, binary);
    }
  }

  void accept_code(std::string_view description, const NamedBinary& binary) {
    accepted_code_.push_back(fmt::format("{} in {}", description, binary.name));
  }

  const NamedBinary& executable_;
  const std::vector<std::string>& patterns_;
  std::set<std::string_view> imported_names_;
  std::vector<std::string> accepted_code_;
};

}  // namespace

std::vector<std::string> audit_program_code(const std::vector<NamedBinary>& binaries,
                                            const ElfFile& runtime,
                                            const std::vector<std::string>& allowed_patterns) {
  CodeAudit audit(binaries, allowed_patterns);
  for (const NamedBinary& binary : binaries) audit.check_synchronization(binary, runtime);
  for (const NamedBinary& binary : binaries) audit.check_instrumentation(binary);
  return audit.get_accepted_code();
}

}  // namespace heddle
