#include "execution/program/exempt_code.h"

#include <algorithm>
#include <array>

namespace heddle {
namespace {

// Returns a C++ name from its outermost namespace on, or an empty view for another name.
std::string_view get_qualified_name(std::string_view name) {
  if (!name.starts_with("_Z")) return {};
  return name.substr(std::min(name.find_first_not_of("_ZNKVROL"), name.size()));
}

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

// Namespace testing alone could be the user's.
bool is_unit_test_member(std::string_view name) { return name.starts_with("_ZN7testing8UnitTest"); }

bool is_google_test_name(std::string_view name) {
  return get_qualified_name(name).starts_with("7testing") ||
         (is_standard_library_name(name) && name.find("N7testing") != std::string_view::npos);
}

}  // namespace

bool is_google_test_library(std::string_view file_name) {
  return file_name.starts_with("libgtest") || file_name.starts_with("libgmock");
}

bool is_standard_library_name(std::string_view name) {
  name = get_qualified_name(name);
  return name.starts_with('S') || name.starts_with("9__gnu_cxx") ||
         name.starts_with("10__cxxabiv1");
}

ExemptCode::ExemptCode(const ElfFile& binary)
    : has_google_test_(
          std::ranges::any_of(binary.get_symbols(), is_unit_test_member, &ElfSymbol::name) ||
          std::ranges::any_of(binary.get_imported_names(), is_unit_test_member)) {}

bool ExemptCode::may_lack_instrumentation(std::string_view name) const {
  // Static initializers run before the first thread is created.
  return is_toolchain_name(name) || name.starts_with("_GLOBAL__") || is_google_test_code(name);
}

bool ExemptCode::is_google_test_code(std::string_view name) const {
  return has_google_test_ &&
         (is_google_test_name(name) || name == "main" || name == "DeleteThreadLocalValue");
}

// GoogleTest's only atomic instructions count references to its matchers and expectations. A
// shared_ptr function that the test also uses is linked from the test's instrumented object.
bool ExemptCode::may_have_atomic_instructions(std::string_view name) const {
  return has_google_test_ &&
         (is_google_test_name(name) || name.starts_with("_ZNSt16_Sp_counted_base"));
}

}  // namespace heddle
