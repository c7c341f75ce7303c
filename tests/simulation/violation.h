#pragma once

#include <fmt/core.h>

namespace heddle {

// Prints "violation of PROMISE: DESCRIPTION" and exits with code 1. It does not throw, because the
// production code between a checker and main would catch the exception.
[[noreturn]] void report_violation(std::string_view promise, std::string_view description);

template <typename... Arguments>
void check_promise(std::string_view promise, bool is_kept, fmt::format_string<Arguments...> format,
                   Arguments&&... arguments) {
  if (!is_kept) {
    report_violation(promise, fmt::format(format, std::forward<Arguments>(arguments)...));
  }
}

}  // namespace heddle
