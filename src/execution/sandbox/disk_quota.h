// Limits the disk space of a sandbox without privileges, by measuring it from outside.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>

namespace heddle {

// A sandbox may add at most `max_bytes` to its directory, and no more than it leaves available on
// the file system, so several sandboxes together cannot fill the disk either.
class DiskQuota {
 public:
  static constexpr int kCheckIntervalMs = 50;

  // The present content of `directory` does not count.
  DiskQuota(std::filesystem::path directory, uint64_t max_bytes);

  // Whether `process_group` is over the quota, or would be with `requested_bytes` more. This costs
  // one system call, unless the available space has fallen considerably.
  bool is_exceeded(pid_t process_group, uint64_t requested_bytes = 0);

 private:
  const std::filesystem::path directory_;
  const uint64_t max_bytes_;
  const uint64_t initial_bytes_;
  uint64_t peak_capacity_bytes_;  // Since the last measurement.
};

}  // namespace heddle
