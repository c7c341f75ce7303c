#include "base/disk_watchdog.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/duration.h"
#include "base/file.h"

namespace heddle {

// The users of the directory handle its other errors, such as its removal or a full disk.
void probe_file_system(const std::filesystem::path& directory) {
  const FileDescriptor file(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (file.get() >= 0 && futimens(file.get(), nullptr) == 0 && fsync(file.get()) == 0) return;
  if (errno == EIO || errno == EROFS) throw_system_error("write to " + directory.string());
}

std::string describe_hung_disk(int64_t duration_ms) {
  return "the disk hangs: a write has not finished after " + format_duration(duration_ms);
}

DiskWatchdog::DiskWatchdog(EventLoop& loop, std::function<void()> probe, int64_t timeout_ms)
    : probe_(std::move(probe)), timeout_ms_(timeout_ms), scope_(loop) {
  schedule_probe();
}

std::string DiskWatchdog::get_fault() const {
  const int64_t now_ms = scope_.get_time_ms();
  const int64_t duration_ms = now_ms - probe_start_time_ms_.value_or(now_ms);
  return duration_ms > timeout_ms_ ? describe_hung_disk(duration_ms) : last_error_;
}

void DiskWatchdog::schedule_probe() {
  scope_.post_task(timeout_ms_ / 2, [this] {
    probe_start_time_ms_ = scope_.get_time_ms();
    scope_.run_blocking_task(probe_, [this](const Result<>& result) {
      probe_start_time_ms_.reset();
      last_error_ = result.is_ok() ? "" : result.get_error().what();
      schedule_probe();
    });
  });
}

}  // namespace heddle
