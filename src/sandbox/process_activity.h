#pragma once

#include <sys/types.h>

#include <cstdint>

namespace heddle {

struct ProcessActivity {
  uint64_t cpu_ticks = 0;  // Including the children that the processes have reaped.
  bool is_busy = false;    // Whether a process is runnable or waits for a disk.
};

// Sums over the processes in `process_group`. Reads all of /proc, so call it rarely.
ProcessActivity measure_group_activity(pid_t process_group);

}  // namespace heddle
