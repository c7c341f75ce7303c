#include "frontend/report/run_view_json.h"

#include <fmt/core.h>

#include <unordered_map>

#include "frontend/report/caveats.h"
#include "frontend/report/coverage_notes.h"
#include "frontend/report/description.h"
#include "frontend/report/json_report.h"
#include "frontend/report/run_summary.h"

namespace heddle {
namespace {

// Each trace takes several fresh replays.
constexpr size_t kMaxTraceCount = 50;

// Thousands of programs have the same notes and outputs, so the page gets each text once.
class TextList {
 public:
  // Returns the index of `text`.
  size_t add_text(const std::string& text) {
    const auto [entry, is_new] = indexes_.try_emplace(text, texts_.size());
    if (is_new) texts_.push_back(text);
    return entry->second;
  }

  Json add_texts(const std::vector<std::string>& texts) {
    return build_json_array(texts, [this](const std::string& text) { return add_text(text); });
  }

  const std::vector<std::string>& get_texts() const { return texts_; }

 private:
  std::unordered_map<std::string, size_t> indexes_;
  std::vector<std::string> texts_;
};

// Returns why a program is incomplete, whether it skips itself, and its caveats.
std::vector<std::string> list_warnings(const RunReport& report, size_t index) {
  const ProgramResult& result = report.result.programs[index];
  std::vector<std::string> warnings;
  uint64_t unrunnable_count = result.divergence_count;
  for (const BlockedGroup& group : result.blocked_groups) unrunnable_count += group.prefix_count;
  const std::string_view stop_reason = get_stop_reason_name(report.run);
  if (!stop_reason.empty() && !report.run.options.sample &&
      result.unexplored_prefix_count > unrunnable_count) {
    warnings.push_back(fmt::format("stopped: {}", stop_reason));
  }
  if (report.run.programs[index].is_skipped) warnings.emplace_back("skipped");
  if (result.divergence_count > 0) warnings.emplace_back("nondeterministic");
  for (const BlockedGroup& group : result.blocked_groups)
    warnings.push_back("blocked: " + group.cause);
  std::ranges::move(list_program_caveats(report, index), std::back_inserter(warnings));
  return warnings;
}

// decodeProgram in assets/program_table.js names the elements.
Json build_program_row(const RunReport& report, size_t index, TextList& texts) {
  const ProgramSpec& program = report.run.programs[index];
  const ProgramResult& result = report.result.programs[index];
  std::vector<std::string> notes = list_program_notes(report, index);
  notes.insert(notes.begin(), describe_model(program.settings));
  std::ranges::move(list_fallback_notes(result), std::back_inserter(notes));
  const bool is_running = report.get_program_status(index) == RunStatus::kRunning;
  return Json::array(
      {program.name,
       texts.add_text(std::string(
           kProgramStateNames.at(static_cast<size_t>(get_program_state(report, index))))),
       texts.add_text(describe_limits(program, result)), texts.add_text(program.reused_from),
       texts.add_texts(list_warnings(report, index)), texts.add_texts(notes), program.limits.bound,
       convert_optional(result.completed_bound), convert_optional(result.completed_switches),
       result.schedule_counts_by_preemptions, result.schedule_count + result.sample_count,
       is_running ? Json() : Json(result.unexplored_prefix_count),
       is_running ? convert_optional(report.progress.programs.at(index).estimated_schedule_count)
                  : Json(),
       result.statistics.cpu_time_us / 1000});
}

Json build_case_json(const RunReport& report, const BugCase& bug_case, const ReportOptions& options,
                     TextList& texts) {
  Json json = build_bug_json(false, bug_case.bug);
  json["output"] = texts.add_text(json["output"].get<std::string>());
  json["program"] = bug_case.program_name;
  json["status"] = get_bug_status_name(bug_case.status);
  json["is_sampled"] = bug_case.bug.is_sampled;
  if (const std::optional<size_t> index = bug_case.program_index) {
    json["prefix_argument"] = format_prefix_argument(bug_case.bug.group->prefix);
    json["replay_command"] =
        format_replay_command(report, *index, bug_case.bug.group->prefix, options);
  }
  return json;
}

// A report is still useful on a machine that cannot replay its programs.
Json build_trace_json(const TraceProvider& provide_trace, const BugCase& bug_case) {
  try {
    return Json::parse(
        provide_trace(std::string(bug_case.program_name), bug_case.bug.group->prefix));
  } catch (const std::exception& error) {
    return {{"error", error.what()}};
  }
}

// The example of every bug comes before the other cases.
void add_traces(const std::vector<DistinctBug>& bugs, const TraceProvider& provide_trace,
                Json& bugs_json) {
  size_t trace_count = 0;
  for (const bool adds_examples : {true, false}) {
    for (size_t bug_index = 0; bug_index < bugs.size(); ++bug_index) {
      const std::vector<BugCase>& cases = bugs[bug_index].cases;
      for (size_t index = 0; index < cases.size(); ++index) {
        if (adds_examples != (index == 0) || !cases[index].program_index) continue;
        bugs_json[bug_index][index]["trace"] =
            ++trace_count <= kMaxTraceCount
                ? build_trace_json(provide_trace, cases[index])
                : Json{{"error",
                        "a report has at most " + format_quantity(kMaxTraceCount, "timeline")}};
      }
    }
  }
}

Json build_group_json(const ProgramGroup& group) {
  return {{"key", group.key},
          {"description", group.description},
          {"program_indexes", group.program_indexes}};
}

Json build_step_json(const NextStep& step) {
  return {{"text", step.text}, {"command", step.command}};
}

}  // namespace

std::string format_run_view_json(const RunReport& report, const ReportOptions& options) {
  const RunSummary summary = build_run_summary(report, options);
  TextList texts;
  Json programs = Json::array();
  for (size_t index = 0; index < report.run.programs.size(); ++index) {
    programs.push_back(build_program_row(report, index, texts));
  }
  Json bugs = build_json_array(summary.bugs, [&](const DistinctBug& bug) {
    return build_json_array(bug.cases, [&](const BugCase& bug_case) {
      return build_case_json(report, bug_case, options, texts);
    });
  });
  if (options.provide_trace) add_traces(summary.bugs, options.provide_trace, bugs);

  // An object copies its elements when it grows, so the large ones come last.
  Json view = build_page_json(report, options);
  view["notes"] = list_status_notes(report);
  view["totals"] = summary.totals;
  view["next_steps"] = build_json_array(summary.next_steps, build_step_json);
  view["blocking_causes"] = build_json_array(summary.blocking_causes, build_group_json);
  view["depths"] = build_json_array(summary.depths, build_group_json);
  view["texts"] = texts.get_texts();
  view["bugs"] = std::move(bugs);
  view["programs"] = std::move(programs);
  return serialize_json(view, -1);
}

std::string format_run_totals_json(const RunReport& report) {
  uint64_t schedule_count = 0;
  uint64_t bug_count = 0;
  for (const ProgramResult& result : report.result.programs) {
    schedule_count += result.schedule_count + result.sample_count;
    bug_count += result.count_bugs();
  }
  return serialize_json({{"schedule_count", schedule_count}, {"bug_count", bug_count}}, -1);
}

std::string format_run_version_json(const RunInfo& run) {
  return serialize_json(
      {{"version",
        run.is_sealed() ? Json(fmt::format("{}/{}", run.generation, run.seal.result_id)) : Json()}},
      -1);
}

}  // namespace heddle
