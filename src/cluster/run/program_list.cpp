#include "cluster/run/program_list.h"

#include <fmt/core.h>

#include <algorithm>

#include "search/schedule/binary_codec.h"

namespace heddle {
namespace {

constexpr size_t kMaxInlineListBytes = size_t{128} << 10;
constexpr size_t kMaxListBytes = size_t{256} << 20;

// The artifact is an encoded run that has only programs.
std::string encode_programs(const RunInfo& run) { return encode_run({.programs = run.programs}); }

RunInfo attach_programs(RunInfo run, std::vector<ProgramSpec> programs) {
  require_valid(programs.size() == count_programs(run), "a list of programs has the wrong size");
  const std::vector<LimitGroup> groups = list_limit_groups(run);
  for (ProgramSpec& program : programs) {
    const auto group = std::ranges::find(groups, program.limits, &LimitGroup::submitted_limits);
    require_valid(group != groups.end(), "a listed program has unknown limits");
    program.limits = group->limits;
  }
  run.programs = std::move(programs);
  return run;
}

}  // namespace

void plan_program_list(RunInfo& run) {
  const size_t size_bytes = encode_programs(run).size();
  if (size_bytes > kMaxListBytes) {
    throw Error(ErrorCode::kInvalidInput,
                fmt::format("the run's list of programs has {} bytes, and the limit is {}; split "
                            "the suite or shorten the names of its programs",
                            size_bytes, kMaxListBytes));
  }
  if (size_bytes > kMaxInlineListBytes) run.program_list = {.groups = list_limit_groups(run)};
}

void store_programs(LedgerClient& ledger, RunInfo run, const Callback<RunInfo>& on_run) {
  if (!run.program_list) return on_run(std::move(run));
  std::string bytes = encode_programs(run);
  run.programs.clear();
  const auto on_id = [run, on_run](const std::string& artifact_id) mutable {
    run.program_list->artifact_id = artifact_id;
    on_run(std::move(run));
  };
  ledger.put_artifact(run.run_id, std::move(bytes), chain_callback<std::string>(on_run, on_id));
}

void ProgramListLoader::load_programs(RunInfo run, const Callback<RunInfo>& on_run) {
  if (!run.program_list) return on_run(std::move(run));
  const std::string artifact_id = run.program_list->artifact_id;
  if (artifact_id == last_artifact_id_) {
    return on_run(
        capture_result<RunInfo>([&] { return attach_programs(std::move(run), last_programs_); }));
  }
  const auto on_list = [this, run = std::move(run), artifact_id, on_run](RunInfo list) {
    last_artifact_id_ = artifact_id;
    last_programs_ = std::move(list.programs);
    load_programs(run, on_run);
  };
  const auto on_bytes = [this, on_list, on_run](Result<std::string> bytes) {
    scope_.run_blocking_task<RunInfo>(
        [bytes = std::move(bytes)]() mutable { return decode_run(bytes.get_value()); },
        chain_callback<RunInfo>(on_run, on_list));
  };
  ledger_.get_artifact(artifact_id, scope_.bind_callback(on_bytes));
}

}  // namespace heddle
