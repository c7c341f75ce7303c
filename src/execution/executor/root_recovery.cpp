#include "execution/executor/root_recovery.h"

#include <algorithm>

#include "base/error.h"
#include "base/text.h"
#include "search/schedule/outcome.h"

namespace heddle {
namespace {

// The first states of a power loss include those that lose all changes and none.
constexpr uint32_t kMaxStateCount = 3;

runtime_api::ScheduleResult run_reference(TestProcess& process, const Prefix& prefix) {
  runtime_api::ScheduleResult result =
      process.run_schedule(prefix, runtime_api::TraceDetail::kNone);
  if (result.summary.status == runtime_api::ScheduleStatus::kFailed) {
    throw Error(ErrorCode::kUnavailable, "the root schedule or its recovery run could not run: " +
                                             escape_terminal_text(result.detail));
  }
  return result;
}

void add_absent_paths(const runtime_api::ScheduleResult& result, std::set<std::string>& paths) {
  for (const runtime_api::AbsentPath& lookup : result.absent_paths) paths.insert(lookup.path);
}

}  // namespace

RootRecovery measure_root_recovery(TestProcess& replay_process) {
  RootRecovery recovery;
  const runtime_api::ScheduleResult root = run_reference(replay_process, {});
  add_absent_paths(root, recovery.optional_paths);
  const auto span =
      std::find_if(root.switch_points.rbegin(), root.switch_points.rend(),
                   [](const SwitchPointSpan& candidate) { return is_crash_kind(candidate.kind); });
  if (span == root.switch_points.rend()) return recovery;
  for (const ThreadId index : span->alternatives) {
    if (index >= kMaxStateCount) break;
    const runtime_api::ScheduleResult result =
        run_reference(replay_process, {{span->first_step, {span->kind, index}}});
    recovery.approached_limits |= result.summary.approached_limits | result.summary.exceeded_limit;
    if (result.summary.status == runtime_api::ScheduleStatus::kExecuted &&
        !has_ending_failure(result)) {
      add_absent_paths(result, recovery.optional_paths);
    }
  }
  return recovery;
}

bool has_ending_failure(const runtime_api::ScheduleResult& result) {
  return !result.findings.empty() && !is_memory_outcome(result.findings.front().kind) &&
         !result.findings.front().is_timing_assumption;
}

}  // namespace heddle
