// Structured logging to standard error, one logfmt line per event. Thread-safe.
//
//   log_info("range leased", {{"worker", worker_name}, {"bound", 2}});
#pragma once

#include <initializer_list>
#include <string>
#include <string_view>
#include <type_traits>

namespace heddle {

enum class LogLevel { kInfo, kWarning };

struct LogField {
  LogField(std::string_view key, std::string_view text) : key(key), value(text) {}
  template <typename Number, typename = std::enable_if_t<std::is_arithmetic_v<Number>>>
  LogField(std::string_view key, Number number) : key(key), value(std::to_string(number)) {}

  std::string_view key;
  std::string value;
};

using LogFields = std::initializer_list<LogField>;

// Sets the lowest level that is written. Until the first call, nothing is written.
void set_log_level(LogLevel level);

void log_info(std::string_view message, LogFields fields = {});
void log_warning(std::string_view message, LogFields fields = {});
void log_error(std::string_view message, LogFields fields = {});

}  // namespace heddle
