// Two threads append to a write-ahead log, and share syncs. After a crash, each record that was
// acknowledged on the standard output must be in the log. An argument seeds a bug.
#include <fcntl.h>
#include <unistd.h>

#include <cassert>
#include <cstdint>
#include <mutex>
#include <set>
#include <thread>

#include "checks.h"

namespace {

struct Record {
  uint32_t value;
  uint32_t checksum;
};

uint32_t compute_checksum(uint32_t value) { return value * 2654435761U + 1; }

struct SeededBugs {
  bool ignores_short_write;   // Later records are then misaligned.
  bool retries_sync;          // The failed sync has marked the pages as clean.
  bool reads_size_late;       // The sync does not cover what was appended meanwhile.
  bool skips_directory_sync;  // The log's name is not durable.
};

class Log {
 public:
  explicit Log(SeededBugs bugs) : bugs_(bugs), descriptor_(open("log", O_WRONLY | O_CREAT, 0600)) {
    exit_on_failure(descriptor_ >= 0);
    if (!bugs.skips_directory_sync) exit_on_failure(fsync(open(".", O_RDONLY)) == 0);
  }

  // Returns whether the record is durable.
  bool commit_value(uint32_t value) {
    const off_t end = append_record({value, compute_checksum(value)});
    return end != 0 && synchronize_up_to(end);
  }

 private:
  // Returns the record's end, or 0 after a failure. The next record overwrites a partial one.
  off_t append_record(const Record& record) {
    const std::lock_guard lock(append_mutex_);
    const ssize_t size = pwrite(descriptor_, &record, sizeof record, size_);
    if (bugs_.ignores_short_write ? size < 0 : size != sizeof record) return 0;
    return size_ += size;
  }

  off_t get_size() {
    const std::lock_guard lock(append_mutex_);
    return size_;
  }

  bool synchronize_up_to(off_t end) {
    const std::lock_guard lock(sync_mutex_);
    if (durable_size_ >= end) return true;
    const off_t size = get_size();
    has_failed_ = has_failed_ || (fdatasync(descriptor_) != 0 &&
                                  (!bugs_.retries_sync || fdatasync(descriptor_) != 0));
    if (!has_failed_) durable_size_ = bugs_.reads_size_late ? get_size() : size;
    return !has_failed_;
  }

  const SeededBugs bugs_;
  const int descriptor_;
  std::mutex append_mutex_;
  off_t size_ = 0;
  std::mutex sync_mutex_;
  off_t durable_size_ = 0;
  bool has_failed_ = false;
};

void check_acknowledged_values() {
  std::set<uint32_t> values;
  const int descriptor = open("log", O_RDONLY);
  for (Record record{}; read(descriptor, &record, sizeof record) == sizeof record &&
                        record.checksum == compute_checksum(record.value);) {
    values.insert(record.value);
  }
  for (uint32_t value = 0; std::scanf("%u", &value) == 1;) assert(values.contains(value));
}

}  // namespace

int main(int argument_count, char** arguments) {
  const auto has_flag = [&](const char* name) {
    return has_argument(argument_count, arguments, name);
  };
  if (has_flag("--recover")) {
    check_acknowledged_values();
    return 0;
  }
  Log log({has_flag("--ignore-short-write"), has_flag("--retry-sync"), has_flag("--read-size-late"),
           has_flag("--skip-directory-sync")});
  const auto commit_value = [&](uint32_t value) {
    if (log.commit_value(value)) std::printf("%u\n", value);
  };
  const std::jthread writer(commit_value, 1);
  commit_value(2);
}
