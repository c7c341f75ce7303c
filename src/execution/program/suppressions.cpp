#include "execution/program/suppressions.h"

#include <fmt/core.h>
#include <fnmatch.h>

#include <algorithm>
#include <array>
#include <set>
#include <sstream>

#include "base/error.h"
#include "base/text.h"

namespace heddle {
namespace {

constexpr std::string_view kRaceRule = "race:";
constexpr std::string_view kTopFrameRaceRule = "race_top:";

// The types after the first two concern reports that only ThreadSanitizer makes. They are accepted
// so that one file serves both tools.
constexpr auto kRuleTypes = std::to_array<std::string_view>(
    {kRaceRule, kTopFrameRaceRule,
     "called_from_lib:", "deadlock:", "mutex:", "signal:", "thread:"});

bool matches_frame(std::string_view pattern, const Frame& frame) {
  return matches_pattern(pattern, frame.function) || matches_pattern(pattern, frame.file) ||
         matches_pattern(pattern, frame.module);
}

}  // namespace

bool matches_pattern(std::string_view pattern, std::string_view text) {
  const bool anchors_start = pattern.starts_with('^');
  if (anchors_start) pattern.remove_prefix(1);
  const bool anchors_end = pattern.ends_with('$');
  if (anchors_end) pattern.remove_suffix(1);

  std::string glob = anchors_start ? "" : "*";
  for (const char character : pattern) {
    if (character == '?' || character == '[' || character == '\\') glob += '\\';
    glob += character;
  }
  if (!anchors_end) glob += '*';
  return !text.empty() && fnmatch(glob.c_str(), std::string(text).c_str(), 0) == 0;
}

std::vector<std::string> parse_suppressions(std::string_view text, std::string_view file_name) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  constexpr const char* kWhitespace = " \t\r";
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());

  std::set<std::string> rules;
  std::istringstream lines{std::string(text)};
  std::string line;
  for (int line_number = 1; std::getline(lines, line); ++line_number) {
    line.erase(0, line.find_first_not_of(kWhitespace));
    line.erase(line.find_last_not_of(kWhitespace) + 1);
    if (line.empty() || line.starts_with('#')) continue;
    const auto has_type = [&](std::string_view type) {
      return line.starts_with(type) && line.size() > type.size();
    };
    if (std::ranges::none_of(kRuleTypes, has_type)) {
      throw Error(ErrorCode::kInvalidInput,
                  fmt::format("{}:{}: {} is not a suppression rule; write race:PATTERN or "
                              "race_top:PATTERN",
                              file_name, line_number, quote_text(line)));
    }
    rules.insert(line);
  }
  return {rules.begin(), rules.end()};
}

bool matches_suppression(std::string_view rule, std::span<const Frame> stack,
                         std::string_view variable_name) {
  const std::string_view pattern = rule.substr(rule.find(':') + 1);
  if (rule.starts_with(kTopFrameRaceRule)) {
    return !stack.empty() && matches_frame(pattern, stack.front());
  }
  if (!rule.starts_with(kRaceRule)) return false;
  return matches_pattern(pattern, variable_name) ||
         std::ranges::any_of(stack,
                             [&](const Frame& frame) { return matches_frame(pattern, frame); });
}

}  // namespace heddle
