// Which children a test means to fail. A child's failure is a bug, unless the root schedule shows
// that the test requires it: the root passes when the parent sees that death, and fails when the
// parent sees exit code 0 instead. That holds for all deaths with the same site.
//
// The root also decides whether a child's stores to shared mappings are steps. They are if it kills
// a child, or if it hangs, as it does while a child's endless loop keeps the killer from running.
#pragma once

#include <functional>

#include "runtime_api/messages.h"

namespace heddle {

using RootRunner = std::function<runtime_api::ScheduleResult(const runtime_api::DeathRules&)>;

// Returns the rules for all schedules of the program whose root `run_root` runs.
runtime_api::DeathRules find_death_rules(const RootRunner& run_root);

// If this is false for a schedule under the default rules, it has the same result under all.
bool may_depend_on_death_rules(const runtime_api::ScheduleResult& result);

}  // namespace heddle
