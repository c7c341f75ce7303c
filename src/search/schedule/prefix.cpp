#include "search/schedule/prefix.h"

#include <fmt/core.h>

#include <charconv>

#include "base/error.h"

namespace heddle {
namespace {

[[noreturn]] void reject_prefix(std::string_view text, const std::string& cause) {
  constexpr size_t kMaxQuotedLength = 200;
  throw Error(ErrorCode::kInvalidInput,
              fmt::format("invalid prefix \"{}\": {}; write \"root\" or STEP:THREAD pairs such as "
                          "\"7:2,11:1\"",
                          text.substr(0, kMaxQuotedLength), cause));
}

uint32_t parse_prefix_number(std::string_view text, std::string_view digits, const char* name) {
  uint32_t value = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), value);
  if (error != std::errc() || end != digits.end()) {
    reject_prefix(text,
                  fmt::format("{} \"{:.20}\" is not an unsigned 32-bit integer", name, digits));
  }
  return value;
}

ForcedSwitch parse_forced_switch(std::string_view text, std::string_view pair) {
  const size_t colon = pair.find(':');
  if (colon == std::string_view::npos) {
    reject_prefix(text, fmt::format("forced switch \"{:.20}\" has no colon", pair));
  }
  const ForcedSwitch forced{parse_prefix_number(text, pair.substr(0, colon), "step"),
                            parse_prefix_number(text, pair.substr(colon + 1), "thread")};
  if (forced.thread >= ThreadSet::kEnd) {
    reject_prefix(text, fmt::format("thread {} exceeds {}", forced.thread, ThreadSet::kEnd - 1));
  }
  return forced;
}

}  // namespace

void append_prefix(const Prefix& prefix, std::string& text) {
  if (prefix.empty()) text += "root";
  for (const ForcedSwitch& forced : prefix) {
    constexpr size_t kMaxDigitCount = 10;
    std::array<char, 2 * kMaxDigitCount + 2> buffer;
    char* end = buffer.data();
    if (&forced != prefix.data()) *end++ = ',';
    end = std::to_chars(end, end + kMaxDigitCount, forced.step).ptr;
    *end++ = ':';
    end = std::to_chars(end, end + kMaxDigitCount, forced.thread).ptr;
    text.append(buffer.data(), end - buffer.data());
  }
}

std::string format_prefix(const Prefix& prefix) {
  std::string text;
  append_prefix(prefix, text);
  return text;
}

Prefix parse_prefix(std::string_view text) {
  if (text == "root") return {};
  if (text.empty()) reject_prefix(text, "it is empty");
  Prefix prefix;
  for (size_t offset = 0; offset <= text.size();) {
    const std::string_view pair = text.substr(offset, text.find(',', offset) - offset);
    const ForcedSwitch forced = parse_forced_switch(text, pair);
    if (!prefix.empty() && forced.step <= prefix.back().step) {
      reject_prefix(text, fmt::format("steps must be strictly increasing, but {} follows {}",
                                      forced.step, prefix.back().step));
    }
    prefix.push_back(forced);
    offset += pair.size() + 1;
  }
  return prefix;
}

}  // namespace heddle
