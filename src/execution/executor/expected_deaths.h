// Which children a test means to fail. A child's failure is a bug, unless the root schedule shows
// that the test requires it: the root passes when the parent sees that death, and fails when the
// parent sees exit code 0 instead. That holds for all deaths with the same site.
#pragma once

#include <functional>

#include "runtime_api/messages.h"

namespace heddle {

using RootRunner = std::function<runtime_api::ScheduleResult(const runtime_api::DeathRules&)>;

// Returns the rules for all schedules of the program whose root `run_root` runs.
runtime_api::DeathRules find_expected_deaths(const RootRunner& run_root);

}  // namespace heddle
