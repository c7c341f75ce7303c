#include "execution/sandbox/process_activity.h"

#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <sstream>

namespace heddle {

std::vector<pid_t> list_group_processes(pid_t process_group) {
  std::vector<pid_t> process_ids;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    const pid_t process_id = std::atoi(entry.path().filename().c_str());
    if (process_id != 0 && getpgid(process_id) == process_group) process_ids.push_back(process_id);
  }
  return process_ids;
}

ProcessActivity measure_group_activity(pid_t process_group) {
  // Field numbers of /proc/PID/stat in proc(5): state, and utime to cstime.
  constexpr int kStateField = 3;
  constexpr int kFirstTimeField = 14;
  constexpr int kLastTimeField = 17;

  ProcessActivity activity;
  for (const pid_t process_id : list_group_processes(process_group)) {
    std::string text;
    std::getline(std::ifstream("/proc/" + std::to_string(process_id) + "/stat"), text, '\0');
    std::istringstream fields(text.substr(text.rfind(')') + 1));
    std::string field;
    for (int number = kStateField; number <= kLastTimeField && fields >> field; ++number) {
      if (number == kStateField && (field == "R" || field == "D")) activity.is_busy = true;
      if (number >= kFirstTimeField) activity.cpu_ticks += std::stoull(field);
    }
  }
  return activity;
}

}  // namespace heddle
