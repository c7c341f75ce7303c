#include "base/text.h"

#include <unicode/utf8.h>

namespace heddle {
namespace {

// A negative `code_point` stands for invalid UTF-8.
bool is_printable(UChar32 code_point) {
  const auto is_between = [&](UChar32 first, UChar32 last) {
    return code_point >= first && code_point <= last;
  };
  return code_point >= ' ' && !is_between(0x7f, 0x9f) && !is_between(0x202a, 0x202e) &&
         !is_between(0x2066, 0x2069) && !is_between(0xfffe, 0xffff);
}

std::string escape_control_characters(std::string_view text, bool keeps_whitespace) {
  const auto* bytes = reinterpret_cast<const uint8_t*>(text.data());
  std::string escaped;
  for (size_t offset = 0; offset < text.size();) {
    const size_t start = offset;
    UChar32 code_point = 0;
    U8_NEXT(bytes, offset, text.size(), code_point);
    if (is_printable(code_point) ||
        (keeps_whitespace && (code_point == '\n' || code_point == '\t'))) {
      escaped += text.substr(start, offset - start);
      continue;
    }
    for (size_t index = start; index < offset; ++index) {
      escaped += "\\x" + encode_hex(text.substr(index, 1));
    }
  }
  return escaped;
}

std::string enclose_in_quotes(std::string_view text, char quote) {
  std::string escaped;
  for (const char character : text) {
    if (character == quote || character == '\\') escaped += '\\';
    escaped += character;
  }
  return quote + escape_terminal_text(escaped) + quote;
}

}  // namespace

std::string escape_terminal_text(std::string_view text) {
  return escape_control_characters(text, false);
}

std::string escape_terminal_lines(std::string_view text) {
  return escape_control_characters(text, true);
}

std::string quote_text(std::string_view text) { return enclose_in_quotes(text, '"'); }

std::string quote_shell_argument(std::string_view argument) {
  constexpr std::string_view kSafeCharacters =
      "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_@%+=:,./-";
  if (!argument.empty() && argument.find_first_not_of(kSafeCharacters) == std::string_view::npos) {
    return std::string(argument);
  }
  // Only control characters need $'...', which dash lacks.
  if (escape_terminal_text(argument) != argument) return "$" + enclose_in_quotes(argument, '\'');
  std::string quoted = "'";
  for (const char character : argument) {
    quoted += character == '\'' ? R"('\'')" : std::string_view(&character, 1);
  }
  return quoted + "'";
}

std::string format_count(uint64_t count) {
  std::string text = std::to_string(count);
  for (size_t index = text.size(); index > 3; index -= 3) text.insert(index - 3, ",");
  return text;
}

std::string encode_hex(std::string_view bytes) {
  constexpr std::string_view kDigits = "0123456789abcdef";
  std::string text;
  for (const unsigned char byte : bytes) {
    text += kDigits[byte >> 4];
    text += kDigits[byte & 15];
  }
  return text;
}

}  // namespace heddle
