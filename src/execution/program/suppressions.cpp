#include "execution/program/suppressions.h"

#include <fmt/core.h>
#include <fnmatch.h>

#include <algorithm>
#include <array>
#include <functional>
#include <set>

#include "base/error.h"
#include "base/text.h"
#include "execution/program/manifest.h"
#include "execution/program/shared_libraries.h"

namespace heddle {
namespace {

// The types after the first six concern reports that only ThreadSanitizer makes. They are
// accepted so that one file serves both tools.
constexpr auto kRuleTypes = std::to_array<std::string_view>(
    {kRaceRule, kTopFrameRaceRule, kTimingRule, kFaultRule, kLeakRule, kUninitializedRule,
     "called_from_lib:", "deadlock:", "mutex:", "signal:", "thread:"});

// Functions that share their code, so that a stack has only one of the names.
constexpr auto kFunctionAliases =
    std::to_array<std::array<std::string_view, 2>>({{"memcpy", "memmove"},
                                                    {"memcmp", "bcmp"},
                                                    {"strdup", "strndup"},
                                                    {"free", "operator delete"}});

// Returns the innermost frame under each of its names. As in ThreadSanitizer, a function of libc
// that the runtime replaces is one frame, and the instrumentation's callbacks are none.
std::vector<Frame> list_top_frames(std::span<const Frame> stack) {
  const auto caller = std::ranges::find_if(
      stack, [](const Frame& frame) { return frame.module != kRuntimeLibraryName; });
  const std::string name = caller == stack.begin() ? "" : std::prev(caller)->function;
  if (name.empty() || name.starts_with("__wrap_") || name.find("heddle") != std::string::npos) {
    return {caller, caller == stack.end() ? caller : std::next(caller)};
  }
  for (const auto& [first, second] : kFunctionAliases) {
    if (name == first || name == second) return {{std::string(first)}, {std::string(second)}};
  }
  return {{name}};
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

bool matches_frame(std::string_view pattern, const Frame& frame) {
  return matches_pattern(pattern, frame.function) ||
         matches_pattern(pattern, frame.qualified_name) || matches_pattern(pattern, frame.file) ||
         matches_pattern(pattern, frame.module);
}

bool matches_stack(std::string_view pattern, std::span<const Frame> stack) {
  // Every stack ends with the frames that start the process or a thread.
  while (!stack.empty() &&
         (is_system_library(stack.back().module) || stack.back().function == "_start")) {
    stack = stack.first(stack.size() - 1);
  }
  return std::ranges::any_of(stack, [&](const Frame& frame) {
    return frame.module != kRuntimeLibraryName && matches_frame(pattern, frame);
  });
}

std::vector<std::string> parse_suppressions(std::string_view text, std::string_view file_name) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  constexpr const char* kWhitespace = " \t";
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());

  std::set<std::string> rules;
  for (int line_number = 1; !text.empty(); ++line_number) {
    std::string line(text.substr(0, text.find_first_of("\r\n")));
    text.remove_prefix(line.size());
    text.remove_prefix(text.starts_with("\r\n") ? 2 : std::min<size_t>(text.size(), 1));
    line.erase(0, line.find_first_not_of(kWhitespace));
    line.erase(line.find_last_not_of(kWhitespace) + 1);
    if (line.empty() || line.starts_with('#')) continue;
    const auto has_type = [&](std::string_view type) {
      return line.starts_with(type) && line.size() > type.size();
    };
    if (std::ranges::none_of(kRuleTypes, has_type)) {
      throw Error(ErrorCode::kInvalidInput,
                  fmt::format("{}:{}: {} is not a suppression rule; write race:PATTERN, "
                              "race_top:PATTERN, leak:PATTERN, uninitialized:PATTERN, "
                              "timing:PATTERN or fault:PATTERN",
                              file_name, line_number, quote_text(line)));
    }
    rules.insert(line);
  }
  return {rules.begin(), rules.end()};
}

bool is_race_rule(std::string_view rule) {
  return rule.starts_with(kRaceRule) || rule.starts_with(kTopFrameRaceRule);
}

bool matches_suppression(std::string_view rule, std::span<const Frame> stack,
                         std::string_view variable_name) {
  const std::string_view pattern = rule.substr(rule.find(':') + 1);
  const bool is_top_rule = rule.starts_with(kTopFrameRaceRule);
  if (!is_race_rule(rule) && !rule.starts_with(kLeakRule) && !rule.starts_with(kUninitializedRule))
    return false;
  return std::ranges::any_of(list_top_frames(stack), std::bind_front(matches_frame, pattern)) ||
         (!is_top_rule &&
          (matches_pattern(pattern, variable_name) || matches_stack(pattern, stack)));
}

}  // namespace heddle
