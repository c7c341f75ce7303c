#include "cluster/run/run.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <set>

#include "base/text.h"
#include "cluster/run/cluster_status.h"
#include "cluster/run/release.h"

namespace heddle {
namespace {

constexpr size_t kMaxEncodedRunBytes = 1'000'000;  // Each node keeps all runs in memory.
constexpr int64_t kMaxDeadlineMs = int64_t{36'500} * 24 * 3'600'000;  // As parse_duration_ms.

void require_in_range(std::string_view name, int64_t value, int64_t minimum, int64_t maximum) {
  if (value >= minimum && value <= maximum) return;
  throw Error(ErrorCode::kInvalidInput,
              fmt::format("{} is {}; it must be from {} to {}", name, value, minimum, maximum));
}

}  // namespace

std::string_view get_status_name(RunStatus status) {
  constexpr std::array kNames{"running", "complete", "incomplete"};
  return kNames.at(static_cast<size_t>(status));
}

std::string_view get_health_name(WorkerHealth health) {
  constexpr std::array kNames{"healthy", "faulty", "draining", "drained", "unreachable", "unknown"};
  return kNames.at(static_cast<size_t>(health));
}

bool is_run_id(std::string_view text) {
  return !text.empty() && text.size() <= 64 &&
         text.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-") == std::string_view::npos;
}

std::vector<LimitGroup> list_limit_groups(const RunInfo& run) {
  if (run.program_list) return run.program_list->groups;
  std::vector<LimitGroup> groups;
  for (const ProgramSpec& program : run.programs) {
    const uint32_t step = program.settings.max_switch_step;
    auto group = std::ranges::find_if(groups, [&](const LimitGroup& other) {
      return other.limits == program.limits && other.max_switch_step == step;
    });
    if (group == groups.end()) {
      group = groups.insert(group, {program.limits, program.limits, 0, program.name, step});
    }
    ++group->program_count;
  }
  return groups;
}

size_t count_programs(const RunInfo& run) {
  if (!run.program_list) return run.programs.size();
  size_t count = 0;
  for (const LimitGroup& group : run.program_list->groups) count += group.program_count;
  return count;
}

void validate_run(const RunInfo& run) {
  if (std::ranges::adjacent_find(run.storage_groups, std::greater_equal()) !=
      run.storage_groups.end()) {
    throw Error(ErrorCode::kInvalidInput,
                "the storage groups of the run are not in ascending order");
  }
  if (!is_run_id(run.run_id)) {
    throw Error(ErrorCode::kInvalidInput, quote_text(run.run_id) + " is not a run ID");
  }
  require_in_range("the number of programs", static_cast<int64_t>(count_programs(run)), 1,
                   kMaxProgramsPerRun);
  require_in_range("the priority", run.options.priority, 1, kMaxRunPriority);
  require_in_range("the deadline in ms", run.options.deadline_ms.value_or(1), 1, kMaxDeadlineMs);
  if (const auto& sample = run.options.sample) {
    require_in_range("the sample count", sample->sample_count, 1, UINT32_MAX);
    require_in_range("the sample depth", sample->depth, 1, kMaxRunBound);
  }
  for (const LimitGroup& group : list_limit_groups(run)) {
    require_in_range("the bound", group.limits.bound, 0, kMaxRunBound);
  }
  std::set<std::string_view> names;
  for (const ProgramSpec& program : run.programs) {
    if (!names.insert(program.name).second) {
      throw Error(ErrorCode::kInvalidInput,
                  fmt::format("two programs are named {}; rename one", quote_text(program.name)));
    }
  }
  // The seal and the throughput samples of a resumed run do not count.
  if (run.generation > 1) return;
  if (const size_t size_bytes = encode_run(run).size(); size_bytes > kMaxEncodedRunBytes) {
    throw Error(ErrorCode::kInvalidInput,
                fmt::format("the run's description has {} bytes, and the limit is {}; shorten its "
                            "label",
                            size_bytes, kMaxEncodedRunBytes));
  }
}

std::string describe_release(uint32_t semantics_version) {
  return fmt::format("a release whose --version says \"semantics {}\"", semantics_version);
}

void check_semantics_version(const RunInfo& run) {
  if (run.semantics_version == kSemanticsVersion) return;
  throw Error(ErrorCode::kInvalidInput,
              fmt::format("run {0} has other scheduling rules than this release (semantics {1}), "
                          "which can only read its results; to continue or replay it, write its "
                          "program with `heddle export {0} DIR` and run that with {2}",
                          run.run_id, kSemanticsVersion, describe_release(run.semantics_version)));
}

uint32_t find_program_index(const RunInfo& run, const std::string& name) {
  constexpr uint32_t kMaxListedNames = 20;
  if (name.empty() && run.programs.size() == 1) return 0;
  std::string names;
  for (uint32_t index = 0; index < run.programs.size(); ++index) {
    if (run.programs[index].name == name) return index;
    if (index < kMaxListedNames)
      names += (index == 0 ? "" : ", ") + quote_text(run.programs[index].name);
    if (index == kMaxListedNames) names += ", ...";
  }
  const std::string cause = name.empty() ? "several programs" : "no program " + quote_text(name);
  throw Error(ErrorCode::kInvalidInput, fmt::format("run {} has {}; pass --program with one of {}",
                                                    run.run_id, cause, names));
}

std::vector<TreeLimits> list_tree_limits(const RunInfo& run) {
  std::vector<TreeLimits> limits;
  for (const ProgramSpec& program : run.programs) limits.push_back(program.limits);
  return limits;
}

Error make_catch_up_error(const std::string& group_fault) {
  if (!group_fault.empty()) return {ErrorCode::kUnavailable, group_fault};
  return {ErrorCode::kUnavailable,
          "no majority of the storage nodes has caught up; start those that are down, and free "
          "space on those that are full"};
}

}  // namespace heddle
