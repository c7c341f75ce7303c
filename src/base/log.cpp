#include "base/log.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include "base/log_handler.h"
#include "base/text.h"

namespace heddle {
namespace {

LogHandler log_handler;

spdlog::logger& get_logger() {
  static spdlog::logger logger = [] {
    spdlog::logger result("heddle", std::make_shared<spdlog::sinks::stderr_sink_mt>());
    result.set_pattern("time=%Y-%m-%dT%H:%M:%S.%eZ level=%l %v", spdlog::pattern_time_type::utc);
    result.set_level(spdlog::level::off);
    return result;
  }();
  return logger;
}

void write_log_line(spdlog::level::level_enum level, std::string_view message, LogFields fields) {
  if (log_handler) log_handler(message, fields);
  if (!get_logger().should_log(level)) return;
  std::string line = "message=" + quote_text(message);
  for (const LogField& field : fields) {
    line.append(" ").append(field.key).append("=").append(quote_text(field.value));
  }
  get_logger().log(level, spdlog::string_view_t(line));
}

}  // namespace

void set_log_level(LogLevel level) {
  get_logger().set_level(level == LogLevel::kInfo ? spdlog::level::info : spdlog::level::warn);
}

void set_log_handler(LogHandler handler) { log_handler = std::move(handler); }

void log_info(std::string_view message, LogFields fields) {
  write_log_line(spdlog::level::info, message, fields);
}

void log_warning(std::string_view message, LogFields fields) {
  write_log_line(spdlog::level::warn, message, fields);
}

void log_error(std::string_view message, LogFields fields) {
  write_log_line(spdlog::level::err, message, fields);
}

}  // namespace heddle
