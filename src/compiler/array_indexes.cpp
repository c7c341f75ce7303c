#include "compiler/array_indexes.h"

#include <algorithm>
#include <array>
#include <charconv>

namespace heddle::compiler {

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
