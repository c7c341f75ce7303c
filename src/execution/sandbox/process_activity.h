#pragma once

#include <sys/types.h>

#include <cstdint>
#include <vector>

namespace heddle {

struct ProcessActivity {
  uint64_t cpu_ticks = 0;  // Including the children that the processes have reaped.
  bool is_busy = false;    // Whether a process is runnable or waits for a disk.
};

// Reads all of /proc, so call it rarely.
std::vector<pid_t> list_group_processes(pid_t process_group);

// Sums over list_group_processes(process_group).
ProcessActivity measure_group_activity(pid_t process_group);

}  // namespace heddle
