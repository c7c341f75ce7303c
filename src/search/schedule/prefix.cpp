#include "search/schedule/prefix.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>

#include "base/error.h"

namespace heddle {
namespace {

[[noreturn]] void reject_prefix(std::string_view text, const std::string& cause) {
  constexpr size_t kMaxQuotedLength = 200;
  throw Error(ErrorCode::kInvalidInput,
              fmt::format("invalid prefix \"{}\": {}; write \"root\" or STEP:CHOICE pairs such as "
                          "\"7:2,11:stale0\"",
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

Choice parse_choice(std::string_view text, std::string_view choice_text) {
  // The keyword of a thread is empty, so the search ends there.
  auto kind = static_cast<ChoiceKind>(kChoiceKindNames.size() - 1);
  while (!choice_text.starts_with(get_choice_kind_name(kind).keyword)) {
    kind = static_cast<ChoiceKind>(static_cast<int>(kind) - 1);
  }
  choice_text.remove_prefix(get_choice_kind_name(kind).keyword.size());
  const char* name = kind == ChoiceKind::kThread ? "thread" : "deviation index";
  const uint32_t index = parse_prefix_number(text, choice_text, name);
  if (index >= Choice::kIndexLimit) {
    reject_prefix(text, fmt::format("{} {} exceeds {}", name, index, Choice::kIndexLimit - 1));
  }
  return {kind, index};
}

PrefixEntry parse_prefix_entry(std::string_view text, std::string_view pair) {
  const size_t colon = pair.find(':');
  if (colon == std::string_view::npos) {
    reject_prefix(text, fmt::format("entry \"{:.20}\" has no colon", pair));
  }
  return {parse_prefix_number(text, pair.substr(0, colon), "step"),
          parse_choice(text, pair.substr(colon + 1))};
}

}  // namespace

uint32_t count_deviations(const Prefix& prefix) {
  return std::ranges::count_if(prefix, &Choice::is_deviation, &PrefixEntry::choice);
}

void append_prefix(const Prefix& prefix, std::string& text) {
  if (prefix.empty()) text += "root";
  for (const PrefixEntry& entry : prefix) {
    constexpr size_t kMaxFieldLength = 10;  // Of a number or a keyword.
    std::array<char, 3 * kMaxFieldLength + 2> buffer;
    char* end = buffer.data();
    if (&entry != prefix.data()) *end++ = ',';
    end = std::to_chars(end, end + kMaxFieldLength, entry.step).ptr;
    *end++ = ':';
    uint32_t number = entry.choice.get_code();
    if (entry.choice.is_deviation() && entry.choice.is_valid()) {
      end = std::ranges::copy(get_choice_kind_name(entry.choice.get_kind()).keyword, end).out;
      number = entry.choice.get_index();
    }
    end = std::to_chars(end, end + kMaxFieldLength, number).ptr;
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
    const PrefixEntry entry = parse_prefix_entry(text, pair);
    if (!prefix.empty() && !entry.can_follow(prefix.back())) {
      reject_prefix(text, fmt::format("steps must be increasing, and only a new deviation "
                                      "other than a stall may repeat a step, but {} follows {}",
                                      format_prefix({entry}), format_prefix({prefix.back()})));
    }
    prefix.push_back(entry);
    offset += pair.size() + 1;
  }
  return prefix;
}

}  // namespace heddle
