#include "frontend/cli/allowed_patterns.h"

#include <algorithm>

namespace heddle {
namespace {

constexpr std::string_view kBinarySeparator = " in ";
constexpr std::string_view kPatternMark = "the functions that match ";

// Splits "f(int, char), g" at the commas outside brackets.
std::vector<std::string> split_function_names(std::string_view text) {
  std::vector<std::string> names(1);
  for (int depth = 0; !text.empty(); text.remove_prefix(1)) {
    const std::string_view name = names.back();
    const bool is_operator =
        name.substr(0, name.find_last_not_of("<>=-") + 1).ends_with("operator");
    if (text[0] == '(' || (text[0] == '<' && !is_operator)) ++depth;
    if (text[0] == ')' || (text[0] == '>' && !is_operator)) --depth;
    if (depth <= 0 && text.starts_with(", ")) {
      names.emplace_back();
      text.remove_prefix(1);
    } else {
      names.back() += text[0];
    }
  }
  return names;
}

}  // namespace

std::set<std::string> derive_allowed_patterns(const std::vector<std::string>& descriptions) {
  std::set<std::string> patterns;
  for (const std::string& description : descriptions) {
    const size_t separator_index = description.rfind(kBinarySeparator);
    if (separator_index == std::string::npos) {
      patterns.insert(description);
      continue;
    }
    const std::string code = description.substr(0, separator_index);
    const std::string binary_name = description.substr(separator_index + kBinarySeparator.size());
    const bool has_pattern = std::ranges::any_of(descriptions, [&](const std::string& other) {
      return other.starts_with(kPatternMark) &&
             other.ends_with(description.substr(separator_index));
    });
    // A long list of functions is cut, so only their pattern or their binary accepts all of them.
    const bool is_cut = code.ends_with(" more functions");
    if (code.starts_with(kPatternMark)) {
      patterns.insert(code.substr(kPatternMark.size()));
    } else if (code == "all functions" || code == "any uninstrumented object" ||
               (is_cut && !has_pattern)) {
      patterns.insert(binary_name);
    } else if (!is_cut) {
      for (const std::string& name : split_function_names(code)) patterns.insert("^" + name + "$");
    }
  }
  return patterns;
}

}  // namespace heddle
