#pragma once

#include <filesystem>
#include <string>

#include "base/task_scope.h"

namespace heddle {

// Makes the file system of `directory` write and sync, without allocating a block or an inode.
// Throws kUnavailable after an I/O error, or if the file system is read-only.
void probe_file_system(const std::filesystem::path& directory);

// Returns the fault of a disk that has taken `duration_ms` for one write so far.
std::string describe_hung_disk(int64_t duration_ms);

// Detects a disk that hangs or fails, even while nothing else writes to it.
class DiskWatchdog {
 public:
  // Runs `probe` off the loop, twice per `timeout_ms` and one at a time.
  DiskWatchdog(EventLoop& loop, std::function<void()> probe, int64_t timeout_ms);

  // Empty unless the running probe has exceeded the timeout, or the last one has thrown.
  std::string get_fault() const;

 private:
  void schedule_probe();

  const std::function<void()> probe_;
  const int64_t timeout_ms_;
  std::optional<int64_t> probe_start_time_ms_;
  std::string last_error_;
  TaskScope scope_;
};

}  // namespace heddle
