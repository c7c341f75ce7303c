#include "execution/program/exempt_code.h"

#include <algorithm>
#include <array>

namespace heddle {
namespace {

using runtime_api::get_qualified_name;

// libgcc names these by operation, machine modes and operand count, as in __udivti3.
bool is_arithmetic_helper(std::string_view name) {
  static constexpr auto kModes = std::to_array<std::string_view>(
      {"si", "di", "ti", "hf", "sf", "df", "xf", "tf", "hc", "sc", "dc", "xc", "tc"});
  if (!name.starts_with("__") || name.rfind('_') != 1) return false;
  name = name.substr(0, name.find_last_not_of("234") + 1);
  return std::ranges::any_of(kModes, [&](auto mode) { return name.ends_with(mode); });
}

// The thunks of the compiler, and the code of the start-up files and of libgcc.
bool is_toolchain_name(std::string_view name) {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"__cpu_indicator_init", "__do_global_dtors_aux", "__pthread_atfork",
       "__sfp_handle_exceptions", "_init", "_start", "at_quick_exit", "atexit",
       "deregister_tm_clones", "frame_dummy", "get_available_features", "has_cpu_feature",
       "register_tm_clones", "set_cpu_feature"});
  return is_arithmetic_helper(name) || name.starts_with("_ZT") ||
         std::ranges::find(kNames, name.substr(0, name.find('.'))) != kNames.end();
}

}  // namespace

bool is_test_framework_library(std::string_view file_name) {
  return std::ranges::any_of(runtime_api::kTestFrameworks, [&](const auto* framework) {
    return framework->is_own_library(file_name);
  });
}

bool is_modelled_library(std::string_view file_name) { return file_name == "liburing.so.2"; }

ExemptCode::ExemptCode(const ElfFile& binary) {
  for (const runtime_api::TestFrameworkTraits* framework : runtime_api::kTestFrameworks) {
    if (framework->archive_symbol_prefix.empty()) continue;
    const auto is_member = [&](std::string_view name) {
      return name.starts_with(framework->archive_symbol_prefix);
    };
    if (std::ranges::any_of(binary.get_symbols(), is_member, &ElfSymbol::name) ||
        std::ranges::any_of(binary.get_imported_names(), is_member)) {
      framework_namespaces_.emplace_back(framework->mangled_namespace);
    }
  }
}

bool ExemptCode::is_in_framework_namespace(std::string_view name) const {
  return std::ranges::any_of(framework_namespaces_, [&](const std::string& prefix) {
    return get_qualified_name(name).starts_with(prefix) ||
           (is_standard_library_name(name) && name.find("N" + prefix) != std::string_view::npos);
  });
}

bool ExemptCode::may_lack_instrumentation(std::string_view name) const {
  // Static initializers run before the first thread is created.
  return is_toolchain_name(name) || name.starts_with("_GLOBAL__") || is_test_framework_code(name);
}

bool ExemptCode::is_test_framework_code(std::string_view name) const {
  return has_test_framework() &&
         (is_in_framework_namespace(name) || name == "main" || name == "DeleteThreadLocalValue");
}

// The only atomic instructions of GoogleTest and Catch2 count references and assertions. A function
// of shared_ptr or regex that the test also uses is linked from the test's instrumented object.
bool ExemptCode::may_have_atomic_instructions(std::string_view name) const {
  return has_test_framework() &&
         (is_in_framework_namespace(name) || name.starts_with("_ZNSt16_Sp_counted_base") ||
          name.starts_with("_ZNSt7__cxx1111basic_regex"));
}

}  // namespace heddle
