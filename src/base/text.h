// Makes users' text safe to print and formats numbers for people.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace heddle {

// Replaces each byte of a control character (C0, DEL, C1, bidirectional override) or of invalid
// UTF-8 by "\xNN". The result is one line of valid UTF-8.
std::string escape_terminal_text(std::string_view text);

// As escape_terminal_text, but keeps newlines and tabs.
std::string escape_terminal_lines(std::string_view text);

// Returns `text` escaped for a terminal, in double quotes, with a backslash before `"` and `\`.
std::string quote_text(std::string_view text);

// Returns one shell word that expands to `argument` and is safe to print.
std::string quote_shell_argument(std::string_view argument);

// Returns a decimal number with thousands separators, such as "26,452".
std::string format_count(uint64_t count);

// Returns two lowercase hexadecimal digits per byte.
std::string encode_hex(std::string_view bytes);

}  // namespace heddle
