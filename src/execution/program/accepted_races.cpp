#include "execution/program/accepted_races.h"

#include <algorithm>

#include "execution/program/debug_info.h"
#include "execution/program/suppressions.h"
#include "execution/program/uninstrumented_code.h"

namespace heddle {
namespace {

using Patterns = std::vector<std::string_view>;

Patterns select_patterns(const std::vector<std::string>& rules, std::string_view type) {
  Patterns patterns;
  for (const std::string_view rule : rules) {
    if (rule.starts_with(type)) patterns.push_back(rule.substr(type.size()));
  }
  return patterns;
}

std::vector<uint64_t> list_symbol_boundaries(const std::vector<ElfSymbol>& symbols) {
  RangeCounts ranges;
  for (const ElfSymbol& symbol : symbols)
    ranges.add_range(symbol.address, symbol.address + symbol.size);
  return ranges.list_boundaries();
}

std::vector<uint64_t> find_matching_code(const NamedBinary& binary, const Patterns& patterns,
                                         bool is_innermost_only) {
  if (patterns.empty()) return {};
  const auto is_match = [&](const Frame& frame) {
    return std::ranges::any_of(patterns,
                               [&](auto pattern) { return matches_frame(pattern, frame); });
  };
  RangeCounts code;
  if (is_match({.module = binary.name})) {
    for (const CodeSection& section : binary.file.list_code_sections()) {
      code.add_range(section.address, section.address + section.bytes.size());
    }
  } else {
    DebugInfo(binary.file).add_matching_code(is_match, is_innermost_only, code);
  }
  return code.list_boundaries();
}

std::vector<uint64_t> find_matching_variables(const ElfFile& binary, const Patterns& patterns) {
  if (patterns.empty()) return {};
  std::vector<ElfSymbol> variables;
  for (const ElfSymbol& symbol : binary.get_symbols()) {
    if (!symbol.is_writable) continue;
    const std::string name = demangle_name(symbol.name);
    if (std::ranges::any_of(patterns,
                            [&](auto pattern) { return matches_pattern(pattern, name); })) {
      variables.push_back(symbol);
    }
  }
  return list_symbol_boundaries(variables);
}

}  // namespace

std::vector<runtime_api::AcceptedCode> find_accepted_code(const std::vector<NamedBinary>& binaries,
                                                          const std::vector<std::string>& rules) {
  const Patterns stack_patterns = select_patterns(rules, kRaceRule);
  const Patterns top_patterns = select_patterns(rules, kTopFrameRaceRule);
  std::vector<runtime_api::AcceptedCode> result;
  for (const NamedBinary& binary : binaries) {
    runtime_api::AcceptedCode code{
        .stack_boundaries = find_matching_code(binary, stack_patterns, false),
        .top_boundaries = find_matching_code(binary, top_patterns, true),
        .unsanitized_boundaries = list_symbol_boundaries(list_unsanitized_functions(binary.file)),
        .variable_boundaries = find_matching_variables(binary.file, stack_patterns)};
    if (code == runtime_api::AcceptedCode{}) continue;
    if (&binary != &binaries.front()) code.library_name = binary.name;
    result.push_back(std::move(code));
  }
  return result;
}

std::vector<runtime_api::CodeRanges> find_fault_free_code(const std::vector<NamedBinary>& binaries,
                                                          const std::vector<std::string>& rules) {
  const Patterns patterns = select_patterns(rules, kFaultRule);
  std::vector<runtime_api::CodeRanges> result;
  for (const NamedBinary& binary : binaries) {
    std::vector<uint64_t> boundaries = find_matching_code(binary, patterns, false);
    if (boundaries.empty()) continue;
    result.push_back({&binary == &binaries.front() ? "" : binary.name, std::move(boundaries)});
  }
  return result;
}

}  // namespace heddle
