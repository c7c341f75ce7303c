#include "cluster/run/baseline_codec.h"

#include <algorithm>

#include "cluster/run/bug_comparison.h"
#include "search/schedule/binary_codec.h"

namespace heddle {
namespace {

// It precedes an encoded run and its encoded result. Version 1 is only a result, with the bugs of
// the baseline's program for each program of the later run.
constexpr std::string_view kBaselineHeader = "HDLB\x02";

// Returns the `programs` whose `result` has bugs, sorted by name.
RunReport select_programs_with_bugs(const std::vector<ProgramSpec>& programs,
                                    const RunResult& result) {
  require_valid(programs.size() == result.programs.size(),
                "a baseline has the wrong number of programs");
  std::vector<size_t> indexes;
  for (size_t index = 0; index < programs.size(); ++index) {
    if (result.programs[index].count_bugs() > 0) indexes.push_back(index);
  }
  std::ranges::sort(indexes, {},
                    [&](size_t index) { return std::string_view(programs[index].name); });
  RunReport selection{.run = {.phase = RunPhase::kSealed}};
  for (const size_t index : indexes) {
    selection.run.programs.push_back(programs[index]);
    selection.result.programs.push_back(result.programs[index]);
  }
  return selection;
}

}  // namespace

std::string encode_baseline(const RunReport& baseline) {
  RunReport selection = select_programs_with_bugs(baseline.run.programs, baseline.result);
  selection.run.semantics_version = baseline.run.semantics_version;
  for (ProgramResult& result : selection.result.programs) {
    result.blocked_groups.clear();
    result.divergences.clear();
    result.statistics = {};
    for (auto* groups : {&result.bugs, &result.sampled_bugs, &result.timing_assumptions}) {
      for (BugGroup& group : *groups) {
        if (!is_output_compared(group)) group.output.clear();
      }
    }
  }
  return std::string(kBaselineHeader) +
         encode_fields(std::vector{encode_run(selection.run), encode_run_result(selection.result)});
}

RunReport decode_baseline(std::string_view bytes, const RunInfo& run) {
  if (!bytes.starts_with(kBaselineHeader)) {
    RunReport baseline = select_programs_with_bugs(run.programs, decode_run_result(bytes));
    baseline.run.semantics_version = 0;  // It is unknown, like the settings, so no bug is `fixed`.
    return baseline;
  }
  const auto parts = decode_fields<std::vector<std::string>>(bytes.substr(kBaselineHeader.size()));
  require_valid(parts.size() == 2, "a baseline lacks its run or its result");
  RunReport baseline{decode_run(parts[0]), decode_run_result(parts[1])};
  require_valid(baseline.run.programs.size() == baseline.result.programs.size(),
                "a baseline has the wrong number of programs");
  return baseline;
}

}  // namespace heddle
