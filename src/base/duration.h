#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace heddle {

// Parses a positive duration such as "500ms", "90s", "1.5h", "1h30m" or "30d". Throws
// kInvalidInput.
int64_t parse_duration_ms(std::string_view text);

// Returns a rounded duration such as "0.4s", "12m05s", "3h12m" or "40 years".
std::string format_duration(int64_t duration_ms);

}  // namespace heddle
