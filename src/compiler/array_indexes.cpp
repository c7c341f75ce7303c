#include "compiler/array_indexes.h"

#include <algorithm>
#include <array>
#include <charconv>

namespace heddle::compiler {

const MemoryFunction* find_memory_function(std::string_view name, unsigned argument_count) {
  static constexpr MemoryFunction kFunctions[] = {
      {"memcmp", 3, 2}, {"memcpy", 3, 2},  {"memmove", 3, 2}, {"mempcpy", 3, 2},
      {"memset", 3, 1}, {"strncpy", 3, 1}, {"stpcpy", 2, 1},  {"strcpy", 2, 1}};
  constexpr std::string_view kBuiltinPrefix = "__builtin_";
  if (name.starts_with(kBuiltinPrefix)) name.remove_prefix(kBuiltinPrefix.size());
  for (const MemoryFunction& function : kFunctions) {
    if (function.name == name && function.argument_count == argument_count) return &function;
  }
  return nullptr;
}

uint64_t parse_standard_array_length(std::string_view symbol) {
  static constexpr std::array kPrefixes = {"_ZNSt5arrayI", "_ZNKSt5arrayI", "_ZNSt3__15arrayI",
                                           "_ZNKSt3__15arrayI"};
  const auto is_prefix = [&](const char* prefix) { return symbol.starts_with(prefix); };
  if (std::none_of(kPrefixes.begin(), kPrefixes.end(), is_prefix)) return 0;
  // The template arguments end with "Lm", N and "EE", and "ix" is the operator.
  const size_t end = symbol.rfind("EEix");
  const size_t begin = symbol.rfind("Lm", end);
  if (end == std::string_view::npos || begin == std::string_view::npos) return 0;
  uint64_t length = 0;
  return std::from_chars(&symbol[begin + 2], &symbol[end], length).ptr == &symbol[end] ? length : 0;
}

}  // namespace heddle::compiler
