// The root has no recovery run, so it cannot show what a recovery run needs. The recovery runs
// after the root's last crash point do. They follow from the program alone.
#pragma once

#include <set>
#include <string>

#include "execution/executor/test_process.h"

namespace heddle {

struct RootRecovery {
  uint8_t approached_limits = 0;  // A mask of runtime_api::Limit values.
  // The absent paths that the root or a passing one of those schedules looks up.
  std::set<std::string> optional_paths;
};

// `replay_process` has Mode::kReplay. Throws kUnavailable if a schedule cannot run.
RootRecovery measure_root_recovery(TestProcess& replay_process);

// Whether `result` ends with a failure that is no race, memory error or timing assumption.
bool has_ending_failure(const runtime_api::ScheduleResult& result);

}  // namespace heddle
