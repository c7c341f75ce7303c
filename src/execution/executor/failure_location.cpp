#include "execution/executor/failure_location.h"

#include <algorithm>
#include <cctype>
#include <charconv>
#include <csignal>
#include <map>
#include <regex>

#include "base/hash.h"
#include "runtime_api/test_frameworks.h"
#include "search/schedule/outcome.h"

namespace heddle {
namespace {

constexpr size_t kMaxFailureFrameCount = 3;
constexpr size_t kMaxWaitFrameCount = 4;
constexpr std::string_view kWordCharacters =
    "0123456789_abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ";
constexpr std::string_view kDigits = kWordCharacters.substr(0, 10);

using Origin = runtime_api::RawFinding::Origin;
using Role = runtime_api::FindingSite::Role;

bool is_join_site(const runtime_api::FindingSite& site) { return site.role == Role::kJoin; }

// An assertion identifies the check, unless it is constant or tests the parameter of a function
// that is named like a check.
bool is_helper_assertion(const std::string& expression, const Frame* frame) {
  static const std::regex kConstant(R"((0|false)( *&&.*)?|!".*")");
  static const std::regex kVariable(R"(\w+)");
  static const std::regex kHelperName(
      R"((\w+::)*(\w+_)?(assert|check|ensure|expect|require|verify)(_?(true|that|impl|condition|invariant))?(\(.*)?)",
      std::regex::icase);
  constexpr size_t kMaxMatchedNameSize = 200;
  return std::regex_match(expression, kConstant) ||
         (frame != nullptr && std::regex_match(expression, kVariable) &&
          std::regex_match(frame->function.substr(0, kMaxMatchedNameSize), kHelperName));
}

// Returns an empty location if `stack` has only frames of system libraries.
FindingLocation locate_user_frame(std::span<const Frame> stack) {
  std::string text = format_location(stack);
  if (text.empty()) return {};
  return {std::move(text), {*find_user_frame(stack)}};
}

void append_callers(FindingLocation& location, std::span<const Frame> stack, const char* separator,
                    size_t max_frame_count) {
  const Frame* user_frame = find_user_frame(stack);
  for (const Frame& frame : stack) {
    if (&frame <= user_frame || frame.is_system || frame.line <= 0) continue;
    // GCC's partial inlining, like recursion, gives a function a second frame.
    const Frame& callee = *std::prev(&frame);
    if (frame.qualified_name == callee.qualified_name &&
        frame.function_line == callee.function_line)
      continue;
    const auto has_line = [&](const Frame& other) {
      return other.line == frame.line && other.file == frame.file;
    };
    if (std::ranges::any_of(location.frames, has_line)) continue;
    location.text += separator + format_location({&frame, 1});
    location.frames.push_back(frame);
    if (location.frames.size() == max_frame_count) break;
  }
}

// `text` is the "FILE:LINE" of an assertion or of a test framework's message. The stack of an
// assertion supplies the function and the directory.
FindingLocation parse_location(const std::string& text, std::span<const Frame> stack,
                               Symbolizer& symbolizer) {
  const size_t colon_index = text.rfind(':');
  int line = 0;
  std::from_chars(text.data() + (colon_index + 1), text.data() + text.size(), line);
  if (colon_index == std::string::npos || line <= 0) return {text.substr(text.rfind('/') + 1)};
  const std::filesystem::path path = text.substr(0, colon_index);
  const auto own_frame = std::ranges::find(stack, path.filename(), [](const Frame& frame) {
    return std::filesystem::path(frame.file).filename();
  });
  Frame frame = own_frame != stack.end() ? *own_frame : Frame{.file = path};
  frame.line = line;
  frame.module.clear();  // format_location omits the frames of system libraries.
  if (const SourceFile* file = symbolizer.find_source_file(frame))
    frame.directory_prefix = file->directory_prefix;
  return locate_user_frame({&frame, 1});
}

// Returns the size of the source line, such as "log2.c:40" or "log2.c(40", at the start of `text`,
// or 0.
size_t measure_source_line(std::string_view text) {
  const auto skip_characters = [&](std::string_view characters, size_t offset) {
    return std::min(text.find_first_not_of(characters, offset), text.size());
  };
  const size_t dot = skip_characters(kWordCharacters, 0);
  if (dot == 0 || (!text.substr(dot).starts_with(".c") && !text.substr(dot).starts_with(".h")))
    return 0;
  const size_t separator = skip_characters(kWordCharacters, dot + 1);
  if (separator == text.size() || (text[separator] != ':' && text[separator] != '(')) return 0;
  const size_t end = skip_characters(kDigits, separator + 1);
  return end > separator + 1 ? end : 0;
}

// Replaces each word that has a digit by "#", with its minus sign, except for source lines. A
// regular expression would overflow the stack on a long word.
std::string remove_numbers(std::string_view rest) {
  std::string text;
  while (!rest.empty()) {
    const size_t line_size = measure_source_line(rest);
    const std::string_view word = rest.substr(
        0, line_size != 0 ? line_size
                          : rest.find_first_not_of(kWordCharacters, rest[0] == '-' ? 1 : 0));
    const bool is_number = line_size == 0 && word.find_first_of(kDigits) != std::string_view::npos;
    // A minus sign that starts no number may precede a source line.
    const size_t size = word.empty() || (!is_number && rest[0] == '-') ? 1 : word.size();
    text += is_number ? "#" : rest.substr(0, size);
    rest.remove_prefix(size);
  }
  return text;
}

std::string collapse_white_space(std::string_view text) {
  std::string result;
  for (const unsigned char character : text) {
    if (std::isspace(character) == 0) {
      result += static_cast<char>(character);
    } else if (!result.ends_with(' ')) {
      result += ' ';
    }
  }
  return result;
}

// A framework reports an exception, or an unexpected call of a mock, with no line or with that of
// an earlier check. The `stack` of a throw and the message tell such failures apart.
FindingLocation locate_framework_failure(const runtime_api::RawFinding& raw,
                                         std::span<const Frame> stack, Symbolizer& symbolizer) {
  constexpr size_t kMaxMessageSize = 200;
  FindingLocation location = parse_location(raw.location, {}, symbolizer);
  size_t start = std::string::npos;
  for (const runtime_api::TestFrameworkTraits* framework : runtime_api::kTestFrameworks) {
    for (const std::string_view heading : framework->exception_headings)
      start = std::min(start, raw.check_text.find(heading));
  }
  if (start == std::string::npos && !location.frames.empty()) return location;
  if (start == std::string::npos) start = 0;
  const std::string message = remove_numbers(collapse_white_space(raw.check_text.substr(start)));
  std::string suffix = ": " + message.substr(0, kMaxMessageSize);
  if (raw.origin == Origin::kFrameworkException && message.size() > kMaxMessageSize) {
    suffix += "... (hash " + compute_content_hash(message).substr(0, 8) + ")";
  }
  FindingLocation throw_site = locate_user_frame(stack);
  if (raw.sites.front().role != Role::kThrow || throw_site.text.empty())
    return {location.text + suffix};
  append_callers(throw_site, stack, ", ", kMaxFailureFrameCount);
  throw_site.exception_message = message;
  throw_site.text += suffix;
  return throw_site;
}

// Acutest prints a failed check as "FILE:LINE: TEXT... failed", with the line of its macro's use.
FindingLocation locate_return_from_main(const runtime_api::RawFinding& raw,
                                        Symbolizer& symbolizer) {
  const std::string line = remove_numbers(raw.sites.front().description);
  FindingLocation location{raw.message + (line.empty() ? "" : " after: " + line)};
  const size_t start = line.find_first_not_of(' ');
  const size_t end = line.find(": ");
  if (!line.ends_with("... failed") || end == std::string::npos) return location;
  const FindingLocation check = parse_location(line.substr(start, end - start), {}, symbolizer);
  if (!check.frames.empty() && symbolizer.find_source_file(check.frames.front()) != nullptr) {
    location.frames = check.frames;
    location.check_message = raw.message + line.substr(end);
  }
  return location;
}

// For a finding with one site.
FindingLocation locate_failure(const runtime_api::RawFinding& raw, Symbolizer& symbolizer) {
  const std::vector<Frame> stack = symbolizer.resolve_stack(raw.sites.front().stack);
  const bool is_exit = raw.kind == Outcome::kExitCode;
  if (raw.origin == Origin::kFrameworkCheck || raw.origin == Origin::kFrameworkException) {
    FindingLocation location = locate_framework_failure(raw, stack, symbolizer);
    if (!raw.may_be_expected) return location;
    return {location.text + " or a later check"};
  }
  FindingLocation location = raw.location.empty() ? locate_user_frame(stack)
                                                  : parse_location(raw.location, stack, symbolizer);
  if (location.text.empty()) {
    if (!is_exit) return {};
    return locate_return_from_main(raw, symbolizer);
  }
  if (is_exit || raw.signal == SIGABRT ||
      (raw.kind == Outcome::kAssertion &&
       is_helper_assertion(raw.check_text, find_user_frame(stack)))) {
    append_callers(location, stack, ", ", kMaxFailureFrameCount);
  }
  return location;
}

}  // namespace

// A thread that joins a blocked thread is not a cause, and would split one deadlock into many
// groups.
bool is_grouping_site(const runtime_api::RawFinding& raw, size_t index) {
  if (is_conflict_outcome(raw.kind)) return index < 2;
  if (!is_wait_outcome(raw.kind)) return index == 0;
  return !is_join_site(raw.sites[index]) || std::ranges::all_of(raw.sites, is_join_site);
}

FindingLocation locate_finding(const runtime_api::RawFinding& raw, Symbolizer& symbolizer) {
  const bool is_wait = is_wait_outcome(raw.kind);
  if (raw.sites.size() == 1 && !is_wait) return locate_failure(raw, symbolizer);
  std::map<std::string, std::vector<Frame>> frames_by_text;
  for (size_t index = 0; index < raw.sites.size(); ++index) {
    if (!is_grouping_site(raw, index)) continue;
    const std::vector<Frame> stack = symbolizer.resolve_stack(raw.sites[index].stack);
    FindingLocation site = locate_user_frame(stack);
    if (site.text.empty()) continue;
    if (is_wait) append_callers(site, stack, " from ", kMaxWaitFrameCount);
    frames_by_text.emplace(std::move(site.text), std::move(site.frames));
  }
  FindingLocation location;
  for (const auto& [text, frames] : frames_by_text) {
    location.text += (location.text.empty() ? "" : ", ") + text;
    location.frames.insert(location.frames.end(), frames.begin(), frames.end());
  }
  return location;
}

}  // namespace heddle
