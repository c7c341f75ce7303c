#include "frontend/suite/skip_detection.h"

#include <regex.h>

#include <algorithm>

#include "base/text.h"

namespace heddle {
namespace {

// CMake's dialect is POSIX's extended one, except that a brace and any character after a backslash
// are literal. In a bracket expression, both take a backslash literally.
std::string convert_cmake_expression(std::string_view expression) {
  std::string converted;
  while (!expression.empty()) {
    if (expression.starts_with('[')) {
      const size_t end = expression.find(']', expression.starts_with("[^") ? 3 : 2);
      const std::string_view brackets = expression.substr(0, std::min(end, expression.size()) + 1);
      converted += brackets;
      expression.remove_prefix(brackets.size());
      continue;
    }
    const bool is_escaped = expression.starts_with('\\') && expression.size() > 1;
    const char character = expression[is_escaped ? 1 : 0];
    const std::string_view special_characters = is_escaped ? "^$.[()|?+*\\{" : "{";
    if (special_characters.find(character) != std::string_view::npos) converted += '\\';
    converted += character;
    expression.remove_prefix(is_escaped ? 2 : 1);
  }
  return converted;
}

// std::regex would overflow the stack on a long output.
bool matches_cmake_expression(const std::string& expression, const std::string& text) {
  regex_t compiled;
  if (regcomp(&compiled, convert_cmake_expression(expression).c_str(), REG_EXTENDED | REG_NOSUB) !=
      0) {
    throw Error(ErrorCode::kInvalidInput, "SKIP_REGULAR_EXPRESSION " + quote_text(expression) +
                                              " is no valid regular expression; correct it");
  }
  const bool is_match = regexec(&compiled, text.c_str(), 0, nullptr, 0) == 0;
  regfree(&compiled);
  return is_match;
}

bool has_failing_exit_code(const runtime_api::ScheduleResult& result) {
  return !result.findings.empty() && result.findings.front().kind == Outcome::kExitCode;
}

}  // namespace

bool has_skip_condition(const SuiteProgram& entry) {
  return entry.options.skip_exit_code || !entry.skip_expressions.empty();
}

bool detect_skip(const SuiteProgram& entry, const Program& program, CaseRunner& runner) {
  const runtime_api::ScheduleResult result = runner.run_root_schedule(program);
  const auto matches_output = [&](const std::string& expression) {
    return matches_cmake_expression(expression, result.output);
  };
  if (std::ranges::any_of(entry.skip_expressions, matches_output)) {
    if (!has_failing_exit_code(result)) return true;
    throw Error(ErrorCode::kInvalidInput,
                "the output matches SKIP_REGULAR_EXPRESSION, but Heddle would report the exit code "
                "as a bug; add the property SKIP_RETURN_CODE");
  }
  if (!entry.options.skip_exit_code || !result.findings.empty() ||
      program.manifest.settings.expects_failure) {
    return false;
  }
  Program strict_program = program;
  strict_program.manifest.settings.skip_exit_code = 0;
  return has_failing_exit_code(runner.run_root_schedule(std::move(strict_program)));
}

}  // namespace heddle
