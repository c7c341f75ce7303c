// What a user may change. Every user may read all runs and submit new ones.
#pragma once

#include "cluster/run/run.h"
#include "rpc/caller.h"

namespace heddle {

// Throws kPermissionDenied unless `caller` is in the run's team or is an administrator.
void check_run_access(const Caller& caller, const RunInfo& run);

// Throws kPermissionDenied unless `caller` is an administrator. `action` is as in "drain a worker".
void check_administrator(const Caller& caller, std::string_view action);

}  // namespace heddle
