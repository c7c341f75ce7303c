#include "runtime/host/support/framework_code.h"

#include <algorithm>

#include "runtime/host/support/code_symbols.h"
#include "runtime/host/support/unwinder.h"
#include "runtime_api/test_frameworks.h"

namespace heddle::runtime {
namespace {

enum class CodeRole : uint8_t {
  kProgram,
  kStandardLibrary,
  kFramework,
  kFrameworkEntry,
  kOutputCapture
};

struct RoleRange {
  AddressRange range;
  CodeRole role;
};

struct CodeRoles {
  std::vector<RoleRange> segments;   // The code of the program's objects, with its default role.
  std::vector<RoleRange> functions;  // By ascending address.
};

CodeRoles* code_roles = nullptr;

CodeRole classify_function(std::string_view name, CodeRole default_role) {
  const auto contains_part = [&](std::string_view part) {
    return name.find(part) != std::string_view::npos;
  };
  for (const runtime_api::TestFrameworkTraits* framework : runtime_api::kTestFrameworks) {
    if (!runtime_api::get_qualified_name(name).starts_with(framework->mangled_namespace)) continue;
    if (std::ranges::any_of(framework->case_functions, contains_part)) return CodeRole::kProgram;
    if (std::ranges::any_of(framework->capture_functions, contains_part))
      return CodeRole::kOutputCapture;
    return std::ranges::any_of(framework->entry_functions, contains_part)
               ? CodeRole::kFrameworkEntry
               : CodeRole::kFramework;
  }
  return runtime_api::is_standard_library_name(name) ? CodeRole::kStandardLibrary : default_role;
}

CodeRole get_default_role(std::string_view path) {
  path.remove_prefix(path.rfind('/') + 1);
  const bool is_framework =
      std::ranges::any_of(runtime_api::kTestFrameworks,
                          [&](const auto* framework) { return framework->is_own_library(path); });
  return is_framework ? CodeRole::kFramework : CodeRole::kProgram;
}

CodeRole find_code_role(uint64_t address) {
  const std::vector<RoleRange>& functions = code_roles->functions;
  const auto next = std::ranges::upper_bound(
      functions, address, {}, [](const RoleRange& function) { return function.range.begin; });
  if (next != functions.begin() && next[-1].range.contains(address)) return next[-1].role;
  for (const RoleRange& segment : code_roles->segments) {
    if (segment.range.contains(address)) return segment.role;
  }
  return CodeRole::kStandardLibrary;
}

}  // namespace

void read_framework_symbols() {
  CodeRoles roles;
  for (const ProgramObject& object : list_program_objects()) {
    const CodeRole default_role = get_default_role(object.path);
    for (const AddressRange& code : object.list_segments(PF_X)) {
      roles.segments.push_back({code, default_role});
      for_each_code_symbol(object, code, [&](const CodeSymbol& symbol) {
        const CodeRole role = classify_function(symbol.name, default_role);
        if (role == default_role || symbol.size == 0) return;
        roles.functions.push_back({{symbol.address, symbol.address + symbol.size}, role});
      });
    }
  }
  if (std::ranges::count(roles.functions, CodeRole::kFrameworkEntry, &RoleRange::role) == 0) return;
  std::ranges::sort(roles.functions, {}, [](const RoleRange& function) {
    return std::pair(function.range.begin, function.role);
  });
  code_roles = new CodeRoles(std::move(roles));
}

bool has_framework_code() { return code_roles != nullptr; }

bool is_called_by_framework(const runtime_api::Stack& stack) {
  if (!has_framework_code()) return false;
  const auto caller = std::ranges::find_if(stack, [](uint64_t address) {
    return find_code_role(address) != CodeRole::kStandardLibrary;
  });
  return caller != stack.end() && find_code_role(*caller) != CodeRole::kProgram;
}

bool is_capturing_output(const runtime_api::Stack& stack) {
  return has_framework_code() && std::ranges::any_of(stack, [](uint64_t address) {
           return find_code_role(address) == CodeRole::kOutputCapture;
         });
}

bool is_framework_stack(const runtime_api::Stack& stack) {
  bool has_entry = false;
  bool has_program_frame = false;
  for (const uint64_t address : stack) {
    const CodeRole role = find_code_role(address);
    has_program_frame |= role == CodeRole::kProgram;
    if (role != CodeRole::kFrameworkEntry) continue;
    if (has_program_frame) return false;
    has_entry = true;
  }
  // A truncated stack may lack the frames that decide.
  return stack.size() < kMaxFrameCount && (has_entry || !has_program_frame);
}

}  // namespace heddle::runtime
