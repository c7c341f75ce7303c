#include "cluster/coordinator/permissions.h"

#include <fmt/core.h>

namespace heddle {

void check_run_access(const Caller& caller, const RunInfo& run) {
  if (run.team_name.empty()) return check_administrator(caller, "change a run without an owner");
  if (caller.is_administrator || caller.team_name == run.team_name) return;
  throw Error(
      ErrorCode::kPermissionDenied,
      fmt::format("run {} belongs to {} of team {}, but user {} is in team {}; ask that team or "
                  "an administrator to change it",
                  run.run_id, run.owner_name, run.team_name, caller.user_name, caller.team_name));
}

void check_administrator(const Caller& caller, std::string_view action) {
  if (caller.is_administrator) return;
  throw Error(
      ErrorCode::kPermissionDenied,
      fmt::format(
          "only an administrator may {}, and user {} is none; ask one, or use the bundle client",
          action, caller.user_name));
}

}  // namespace heddle
