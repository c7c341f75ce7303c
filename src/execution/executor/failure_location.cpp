#include "execution/executor/failure_location.h"

#include <fmt/format.h>

#include <algorithm>
#include <regex>
#include <vector>

#include "execution/executor/symbolizer.h"

namespace heddle {
namespace {

constexpr size_t kMaxLocationFrameCount = 3;

// An assertion identifies the check, unless it is constant or tests the parameter of a function
// that is named like a check.
bool is_helper_assertion(const std::string& message, const Frame* frame) {
  static const std::regex kConstant(R"(assertion failed: ((0|false)( *&&.*)?|!".*"))");
  static const std::regex kVariable(R"(assertion failed: \w+)");
  static const std::regex kHelperName(
      R"((\w+::)*(\w+_)?(assert|check|ensure|expect|require|verify)(_?(true|that|impl|condition|invariant))?(\(.*)?)",
      std::regex::icase);
  constexpr size_t kMaxMatchedNameSize = 200;
  return std::regex_match(message, kConstant) ||
         (frame != nullptr && std::regex_match(message, kVariable) &&
          std::regex_match(frame->function.substr(0, kMaxMatchedNameSize), kHelperName));
}

std::string append_callers(std::string location, std::span<const Frame> frames) {
  std::vector<std::string> locations{std::move(location)};
  const Frame* user_frame = find_user_frame(frames);
  for (const Frame& frame : frames) {
    if (&frame <= user_frame || frame.is_system || frame.line <= 0) continue;
    // GCC's partial inlining, like recursion, gives a function a second frame.
    if (frame.function == std::prev(&frame)->function) continue;
    const std::string caller = format_location({&frame, 1});
    if (std::ranges::count(locations, caller) == 0) locations.push_back(caller);
    if (locations.size() == kMaxLocationFrameCount) break;
  }
  return fmt::format("{}", fmt::join(locations, ", "));
}

// Replaces each word that has a digit by "#", except for source lines such as "log2.c:40".
std::string remove_numbers(const std::string& line) {
  static const std::regex kNumber(R"((\w+\.[ch]\w*:\d+)|-?\w*\d\w*)");
  std::string text;
  auto rest = line.begin();
  for (std::sregex_iterator match(line.begin(), line.end(), kNumber), end; match != end; ++match) {
    text += match->prefix().str() + ((*match)[1].matched ? match->str() : "#");
    rest = (*match)[0].second;
  }
  return text.append(rest, line.end());
}

}  // namespace

std::string format_failure_location(const runtime_api::RawFinding& finding,
                                    std::span<const Frame> frames) {
  if (!finding.location.empty()) {
    const std::string location = finding.location.substr(finding.location.rfind('/') + 1);
    const bool is_helper = finding.kind == Outcome::kAssertion &&
                           is_helper_assertion(finding.message, find_user_frame(frames));
    return is_helper ? append_callers(location, frames) : location;
  }
  const std::string location = format_location(frames);
  const bool is_exit = finding.kind == Outcome::kExitCode;
  if (location.empty()) {
    const std::string& last_line = finding.sites.front().description;
    if (!is_exit) return "";
    return finding.message + (last_line.empty() ? "" : " after: " + remove_numbers(last_line));
  }
  return is_exit || finding.message.ends_with("(SIGABRT)") ? append_callers(location, frames)
                                                           : location;
}

}  // namespace heddle
