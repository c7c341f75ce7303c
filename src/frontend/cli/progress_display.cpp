#include "frontend/cli/progress_display.h"

#include <fmt/core.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>

#include "base/duration.h"
#include "base/text.h"
#include "frontend/cli/command_support.h"
#include "frontend/report/description.h"

namespace heddle {
namespace {

constexpr size_t kBarWidth = 16;
constexpr size_t kMaxOversizedNoticeCount = 10;
constexpr int64_t kMaxLineIntervalMs = 60'000;

bool supports_line_editing() {
  const char* terminal_type = std::getenv("TERM");
  return isatty(STDERR_FILENO) && (!terminal_type || std::string_view(terminal_type) != "dumb");
}

size_t get_terminal_width() {
  winsize size{};
  ioctl(STDERR_FILENO, TIOCGWINSZ, &size);
  return size.ws_col > 0 ? size.ws_col : 80;
}

std::string format_progress(const RunReport& report) {
  uint64_t finished_count = 0;
  double expected_count = 0;
  size_t bug_count = 0;
  bool has_estimate = true;
  for (size_t index = 0; const ProgramResult& result : report.result.programs) {
    const auto& estimate = report.progress.programs[index++].estimated_schedule_count;
    const uint64_t count = result.schedule_count + result.sample_count;
    finished_count += count;
    expected_count += result.is_complete ? count : std::max(count, estimate.value_or(0));
    has_estimate &= result.is_complete || estimate.has_value();
    bug_count += result.count_bugs();
  }
  const double fraction =
      has_estimate ? std::min(finished_count / std::max(expected_count, 1.0), 0.99) : 0;
  std::string line =
      fmt::format("[{:-<{}}] {:>2}% {} schedules, {}/s",
                  std::string(static_cast<size_t>(fraction * kBarWidth), '#'), kBarWidth,
                  has_estimate ? std::to_string(static_cast<int>(fraction * 100)) : "?",
                  format_count(finished_count), format_count(report.progress.schedules_per_second));
  if (bug_count > 0) line += ", " + format_quantity(bug_count, "bug");
  if (const std::string& cause = report.progress.stall_cause; !cause.empty()) {
    // The cause comes first, because a terminal shows only one row of the line.
    return fmt::format("stalled at {}: {}", format_quantity(finished_count, "schedule"),
                       escape_terminal_text(cause));
  }
  if (report.run.phase == RunPhase::kStopping) return line + ", stopping";
  const std::optional<int64_t>& remaining_ms = report.progress.remaining_ms;
  if (!remaining_ms) return line;
  if (report.progress.reaches_deadline)
    return line + ", deadline in " + format_duration(*remaining_ms);
  return line +
         (*remaining_ms > kMaxShownEstimateMs ? ", over a year"
                                              : ", about " + format_duration(*remaining_ms)) +
         " left";
}

}  // namespace

ProgressDisplay::ProgressDisplay(const EventLoop& loop)
    : loop_(loop),
      is_terminal_(supports_line_editing()),
      start_time_ms_(loop.get_monotonic_time_ms()) {}

ProgressDisplay::~ProgressDisplay() { erase_bar(); }

void ProgressDisplay::erase_bar() {
  if (std::exchange(is_bar_visible_, false)) std::fputs("\r\x1b[K", stderr);
}

void ProgressDisplay::show_notice(const std::string& message) {
  erase_bar();
  print_message(escape_terminal_text(message));
}

void ProgressDisplay::show_new_notices(const RunReport& report, size_t program_index) {
  const std::string& name = report.run.programs[program_index].name;
  const ProgramResult& result = report.result.programs[program_index];
  for (const auto* bugs : {&result.bugs, &result.sampled_bugs}) {
    for (const BugGroup& bug : *bugs) {
      if (const auto [entry, is_new] = announced_bugs_.insert(describe_bug(bug)); is_new) {
        show_notice(
            fmt::format("{}: found {} with prefix {}", name, *entry, format_prefix(bug.prefix)));
      }
    }
  }
  const ProgramProgress& progress = report.progress.programs[program_index];
  if (progress.is_oversized && oversized_names_.size() < kMaxOversizedNoticeCount &&
      oversized_names_.insert(name).second) {
    show_notice(name + ": " + describe_oversized_tree(progress.fitting_limits));
  }
}

void ProgressDisplay::show_report(const RunReport& report) {
  if (report.run.is_sealed()) return;
  for (size_t index = 0; index < report.run.programs.size(); ++index) {
    show_new_notices(report, index);
  }
  if (!report.progress.storage_warning.empty() &&
      !std::exchange(has_shown_storage_warning_, true)) {
    show_notice("the run will probably not fit the disks: " + report.progress.storage_warning);
  }
  const std::string line = format_progress(report);
  const int64_t elapsed_ms = loop_.get_monotonic_time_ms() - start_time_ms_;
  // Each stall gets one permanent line with its whole cause.
  const bool is_stalled = !report.progress.stall_cause.empty();
  if (!std::exchange(is_stalled_, is_stalled) && is_stalled) {
    erase_bar();
    return print_message(line);
  }
  if (is_terminal_) {
    std::fprintf(stderr, "\r%s\x1b[K", line.substr(0, get_terminal_width() - 1).c_str());
    is_bar_visible_ = true;
  } else if (elapsed_ms >= next_line_elapsed_ms_) {
    print_message(line);
    next_line_elapsed_ms_ = elapsed_ms + std::min(elapsed_ms, kMaxLineIntervalMs);
  }
}

}  // namespace heddle
