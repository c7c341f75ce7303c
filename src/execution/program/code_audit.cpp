#include "execution/program/code_audit.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/error.h"
#include "execution/program/exempt_code.h"
#include "execution/program/suppressions.h"
#include "execution/program/synchronization_check.h"
#include "execution/program/uninstrumented_code.h"

namespace heddle {
namespace {

constexpr size_t kMaxListedFunctionCount = 5;

std::string join_functions(std::vector<std::string> functions) {
  if (const size_t count = functions.size(); count > kMaxListedFunctionCount) {
    functions.resize(kMaxListedFunctionCount);
    functions.push_back(fmt::format("and {} more functions", count - kMaxListedFunctionCount));
  }
  return fmt::format("{}", fmt::join(functions, ", "));
}

// Returns the boundaries of all addresses outside `excluded_ranges`, which maps begin to end.
std::vector<uint64_t> complement_ranges(const std::multimap<uint64_t, uint64_t>& excluded_ranges) {
  std::vector<uint64_t> boundaries{0};
  for (const auto& [begin, end] : excluded_ranges) {
    if (begin <= boundaries.back()) {
      boundaries.back() = std::max(boundaries.back(), end);
    } else {
      boundaries.insert(boundaries.end(), {begin, end});
    }
  }
  boundaries.push_back(UINT64_MAX);
  return boundaries;
}

// allow_uninstrumented does not apply, since the code may not do what its source says.
void refuse_outdated_code(const NamedBinary& binary) {
  const std::vector<std::string> functions = list_outdated_functions(binary.file);
  if (functions.empty()) return;
  throw Error(ErrorCode::kInvalidInput,
              fmt::format("{} has code that was compiled by an earlier release of Heddle, whose "
                          "GCC plugin could change a program's behaviour: {}; rebuild it from its "
                          "sources, with all objects and libraries, using this release's "
                          "heddle-cc or heddle-c++",
                          binary.name, join_functions(functions)));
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
    std::vector<std::string> accepted;
    for (const auto& [function, action] : find_invisible_synchronization(binary.file, runtime)) {
      if (find_pattern(function) != nullptr || is_binary_allowed(binary)) {
        accepted.push_back(function);
      } else {
        refused.push_back(fmt::format("{} {}", function, action));
      }
    }
    if (!accepted.empty()) accept_code(join_functions(accepted), binary);
    if (refused.empty()) return;
    throw Error(
        ErrorCode::kInvalidInput,
        fmt::format("{} has synchronization that Heddle cannot see: {}; compile that code "
                    "with heddle-cc or heddle-c++ and replace inline assembly with compiler "
                    "atomics or intrinsics, or name it in allow_uninstrumented if the "
                    "test's threads do not synchronize through it",
                    binary.name, join_functions(refused)));
  }

  void check_instrumentation(const NamedBinary& binary) {
    if (is_uninstrumented_library(binary)) {
      check_library(binary);
    } else if (is_binary_allowed(binary)) {
      accept_code("any uninstrumented object", binary);
    } else {
      check_functions(binary);
    }
  }

  const std::vector<std::string>& get_accepted_code() const { return accepted_code_; }
  const std::vector<MonitoredCode>& get_monitored_code() const { return monitored_code_; }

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

  // Any function of a library may call any other, so it is monitored or accepted as a whole.
  void check_library(const NamedBinary& library) {
    std::vector<std::string> functions = list_used_exports(library.file, imported_names_);
    const size_t allowed_count = std::erase_if(
        functions, [&](const std::string& name) { return find_pattern(name) != nullptr; });
    if (is_binary_allowed(library) || is_modelled_library(library.name) ||
        (functions.empty() && (allowed_count != 0 || is_test_framework_library(library.name)))) {
      return accept_code("all functions", library);
    }
    monitor_code(functions.empty() ? "all functions" : join_functions(functions), library,
                 {0, UINT64_MAX});
  }

  // One uninstrumented function makes all unidentified code of its binary monitored, since it may
  // call that code.
  void check_functions(const NamedBinary& binary) {
    std::set<std::string> names;
    std::set<std::string> template_names;
    std::set<std::string> matched_patterns;
    const bool has_test_framework = ExemptCode(binary.file).has_test_framework();
    auto [excluded_ranges, functions] = classify_code(binary.file);
    for (const UninstrumentedFunction& function : functions) {
      const std::string* pattern = find_pattern(function.name);
      if (pattern == nullptr) pattern = find_pattern(function.source_name);
      if (pattern != nullptr) {
        matched_patterns.insert(*pattern);
        excluded_ranges.emplace(function.begin_address, function.end_address);
      } else if (!function.is_standard_template || function.has_instrumented_caller ||
                 !has_test_framework) {
        // The other templates are those that a test framework's archives instantiate.
        const std::string origin =
            function.source_name.empty() ? "" : " of " + function.source_name;
        (function.is_standard_template ? template_names : names).insert(function.name + origin);
      }
    }
    // The report names the pattern, since a library can have thousands of functions.
    for (const std::string& pattern : matched_patterns) {
      accept_code("the functions that match " + pattern, binary);
    }
    if (names.empty()) names = template_names;
    if (names.empty()) return;
    monitor_code(join_functions({names.begin(), names.end()}), binary,
                 complement_ranges(excluded_ranges));
  }

  void monitor_code(std::string_view description, const NamedBinary& binary,
                    std::vector<uint64_t> boundaries) {
    monitored_code_.push_back({&binary == &executable_ ? "" : binary.name,
                               fmt::format("{} in {}", description, binary.name),
                               std::move(boundaries)});
  }

  void accept_code(std::string_view description, const NamedBinary& binary) {
    accepted_code_.push_back(fmt::format("{} in {}", description, binary.name));
  }

  const NamedBinary& executable_;
  const std::vector<std::string>& patterns_;
  std::set<std::string_view> imported_names_;
  std::vector<std::string> accepted_code_;
  std::vector<MonitoredCode> monitored_code_;
};

}  // namespace

void audit_program_code(const std::vector<NamedBinary>& binaries, const ElfFile& runtime,
                        const std::vector<std::string>& allowed_patterns, Manifest& manifest) {
  std::ranges::for_each(binaries, refuse_outdated_code);
  CodeAudit audit(binaries, allowed_patterns);
  for (const NamedBinary& binary : binaries) audit.check_synchronization(binary, runtime);
  for (const NamedBinary& binary : binaries) audit.check_instrumentation(binary);
  manifest.uninstrumented_functions = audit.get_accepted_code();
  manifest.monitored_code = audit.get_monitored_code();
}

}  // namespace heddle
