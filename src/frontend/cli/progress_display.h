#pragma once

#include <set>

#include "base/event_loop.h"
#include "cluster/run/run_report.h"

namespace heddle {

// Shows a run's progress on standard error: on a terminal as a bar that is redrawn in place,
// otherwise as occasional lines. Each distinct bug and the first oversized trees get a line each.
class ProgressDisplay {
 public:
  explicit ProgressDisplay(const EventLoop& loop);
  ~ProgressDisplay();

  void show_report(const RunReport& report);

  // Prints a line above the bar.
  void show_notice(const std::string& message);

 private:
  void show_new_notices(const RunReport& report, size_t program_index);
  void erase_bar();

  const EventLoop& loop_;
  const bool is_terminal_;
  const int64_t start_time_ms_;
  int64_t next_line_elapsed_ms_ = 2'000;
  bool is_bar_visible_ = false;
  bool is_stalled_ = false;
  bool has_shown_storage_warning_ = false;
  std::set<std::string> announced_bugs_;
  std::set<std::string> oversized_names_;
};

}  // namespace heddle
