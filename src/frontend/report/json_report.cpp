#include "frontend/report/json_report.h"

#include <functional>

#include "base/json.h"
#include "cluster/run/bug_comparison.h"
#include "cluster/run/sample_seed.h"
#include "frontend/report/caveats.h"
#include "frontend/report/coverage_notes.h"
#include "frontend/report/description.h"
#include "frontend/report/program_json.h"
#include "frontend/report/timing_json.h"
#include "search/schedule/example_output.h"
#include "search/schedule/fault_names.h"
#include "search/schedule/outcome.h"

namespace heddle {
namespace {

Json build_divergence_json(const DivergedPrefix& diverged) {
  return {{"prefix", format_prefix(diverged.prefix)},
          {"step", convert_optional(diverged.divergence.step)},
          {"expected", diverged.divergence.expected},
          {"actual", diverged.divergence.actual}};
}

Json build_blocked_json(const BlockedGroup& group) {
  return {{"cause", group.cause},
          {"prefix_count", group.prefix_count},
          {"first_prefix", format_prefix(group.first_prefix)}};
}

Json build_suppression_json(const SuppressionCount& suppression) {
  return {{"rule", suppression.rule}, {"schedule_count", suppression.schedule_count}};
}

Json build_fallback_json(const std::pair<FallbackReason, uint64_t>& entry) {
  return {{"cause", entry.first.cause},
          {"location", entry.first.location},
          {"schedule_count", entry.second}};
}

Json build_throughput_json(const ThroughputSample& sample) {
  return {{"unix_time_ms", sample.unix_time_ms}, {"schedule_count", sample.schedule_count}};
}

Json build_estimate_json(const ProgramProgress& progress) {
  Json fitting_limits;
  if (const auto& limits = progress.fitting_limits) {
    fitting_limits = {{"bound", limits->bound},
                      {"max_switches", convert_optional(limits->max_switches)}};
  }
  return {{"schedule_count", convert_optional(progress.estimated_schedule_count)},
          {"remaining_core_seconds", convert_to_seconds(progress.remaining_core_ms)},
          {"is_oversized", progress.is_oversized},
          {"fitting_limits", fitting_limits}};
}

Json build_program_statistics(const RunReport& report, size_t index) {
  const ProgramResult& result = report.result.programs[index];
  const ResultStatistics& statistics = result.statistics;
  JsonObject object = {
      {"repeated_count", statistics.repeated_count},
      {"reused_count", statistics.reused_count},
      {"checked_count", statistics.checked_count},
      {"sample_count", statistics.interleaved_sample_count},
      {"cpu_seconds", static_cast<double>(statistics.cpu_time_us) / 1e6},
      {"busy_seconds", static_cast<double>(statistics.busy_time_us) / 1e6},
      {"ancestor_replay_count", statistics.ancestor_replay_count},
      {"chunk_count", statistics.chunk_count},
      {"stored_bytes", statistics.stored_bytes},
      {"fallback_reasons",
       build_json_array(sort_fallback_counts(statistics.fallback_counts), build_fallback_json)}};
  Json json = std::move(object.json);
  if (const std::optional<int64_t> core_ms = estimate_next_length_core_ms(result)) {
    json["next_length"] = {{"max_switches", *result.completed_switches + 1},
                           {"unexplored_count", result.next_length_unexplored_count},
                           {"core_seconds", convert_to_seconds(core_ms)}};
  }
  if (report.get_program_status(index) == RunStatus::kRunning) {
    const ProgramProgress& progress = report.progress.programs.at(index);
    json["core_count"] = progress.slot_count;
    json["estimate"] = build_estimate_json(progress);
  }
  return json;
}

JsonObject build_program_json(const RunReport& report, size_t index) {
  const ProgramSpec& program = report.run.programs[index];
  const ProgramResult& result = report.result.programs[index];
  Json bugs = Json::array();
  Json sampled_bugs = Json::array();
  for (const IdentifiedBug& bug : identify_bugs(report, index)) {
    (bug.is_sampled ? sampled_bugs : bugs)
        .push_back(build_bug_json(report.baseline != nullptr, bug));
  }
  return {{"name", program.name},
          {"status", get_status_name(report.get_program_status(index))},
          {"caveats", list_program_caveats(report, index)},
          {"skipped", program.is_skipped},
          {"program_id", program.get_program_id()},
          {"reused_from", program.reused_from.empty() ? Json() : Json(program.reused_from)},
          {"bound", program.limits.bound},
          {"max_switches", convert_optional(program.limits.max_switches)},
          {"completed_bound", convert_optional(result.completed_bound)},
          {"completed_switches", convert_optional(result.completed_switches)},
          {"memory_model", get_memory_model_name(program.settings.memory_model)},
          {"race_check", program.settings.race_check},
          {"leak_check", program.settings.checks_leaks()},
          {"faults", list_fault_names(program.settings.faults)},
          {"file_system", get_file_system_name(program.settings.file_system)},
          {"max_spurious_events", program.settings.max_spurious_events},
          {"max_loop_iterations", program.settings.max_loop_iterations},
          {"max_switch_step",
           program.settings.max_switch_step == 0 ? Json() : Json(program.settings.max_switch_step)},
          {"cpu_count", program.settings.cpu_count},
          {"max_stall_ms", program.settings.max_stall_ms == kUnlimitedStall
                               ? Json()
                               : Json(program.settings.max_stall_ms)},
          {"schedule_count", result.schedule_count},
          {"schedule_counts_by_preemptions", result.schedule_counts_by_preemptions},
          {"sample_count", result.sample_count},
          {"has_switch_points", result.has_switch_points},
          {"fairness_excluded_choice", result.fairness_excluded_choice},
          {"restricted_loops", result.restricted_loops},
          {"absent_paths", result.absent_paths},
          {"has_read_cpu_count", result.has_read_cpu_count},
          {"has_batched_atomics", result.has_batched_atomics},
          {"restrictions", list_restriction_names(result.restriction_mask)},
          {"reached_loop_limit", result.reached_loop_limit},
          {"suppressions", build_json_array(result.suppressions, build_suppression_json)},
          {"uninterleaved_races", result.uninterleaved_races},
          {"uninstrumented_functions", program.uninstrumented_functions},
          {"ndebug_file_count", program.ndebug_file_count},
          {"unexplored_prefix_count", result.unexplored_prefix_count},
          {"blocked", build_json_array(result.blocked_groups, build_blocked_json)},
          {"divergence_count", result.divergence_count},
          {"divergences", build_json_array(result.divergences, build_divergence_json)},
          {"bugs", std::move(bugs)},
          {"sampled_bugs", std::move(sampled_bugs)},
          {"timing_assumptions", build_json_array(identify_bugs(result.timing_assumptions),
                                                  std::bind_front(build_bug_json, false))},
          {"notes", list_program_notes(report, index)},
          {"statistics", build_program_statistics(report, index)}};
}

Json build_run_statistics(const RunReport& report) {
  const RunInfo& run = report.run;
  Json json = {{"label", run.options.label},
               {"owner", run.owner_name.empty() ? Json() : Json(run.owner_name)},
               {"team", run.team_name.empty() ? Json() : Json(run.team_name)},
               {"generation", run.generation},
               {"excluded_workers", run.excluded_workers},
               {"submit_unix_time_ms", run.submit_unix_time_ms},
               {"wall_seconds", convert_to_seconds(get_wall_time_ms(run))},
               {"timing", build_timing_json(report)}};
  if (!run.is_sealed()) {
    json["core_count"] = report.progress.cluster_slot_count;
    json["schedules_per_second"] = report.progress.schedules_per_second;
    json["estimated_remaining_seconds"] = convert_to_seconds(report.progress.remaining_ms);
    json["reaches_deadline"] = report.progress.reaches_deadline;
    json["storage_warning"] =
        report.progress.storage_warning.empty() ? Json() : Json(report.progress.storage_warning);
    json["stall_cause"] =
        report.progress.stall_cause.empty() ? Json() : Json(report.progress.stall_cause);
  }
  return json;
}

// Everything that may differ between two complete runs is under run_id or a statistics key.
Json build_run_json(const RunReport& report) {
  const RunInfo& run = report.run;
  Json sample_json;
  if (const auto& sample = run.options.sample) {
    sample_json = {{"count", sample->sample_count},
                   {"depth", sample->depth},
                   {"seed", convert_to_user_seed(sample->first_seed)}};
  }
  const std::string_view stop_reason = get_stop_reason_name(run);
  return {{"format_version", kReportFormatVersion},
          {"run_id", run.run_id},
          {"status", get_status_name(run.get_status())},
          {"stop_reason", stop_reason.empty() ? Json() : Json(stop_reason)},
          {"faulty_workers", run.faulty_workers},
          {"sample", sample_json},
          {"baseline", report.baseline ? Json(run.options.baseline_run_id) : Json()},
          {"programs", nullptr},
          {"statistics", build_run_statistics(report)}};
}

Json build_annotated_program_json(const RunReport& report, size_t index,
                                  const ReportOptions& options) {
  Json program = build_program_json(report, index).json;
  program["model"] = describe_model(report.run.programs[index].settings);
  for (const std::string& note : list_fallback_notes(report.result.programs[index])) {
    program["notes"].push_back(note);
  }
  for (const char* group_key : {"bugs", "sampled_bugs", "timing_assumptions"}) {
    for (Json& group : program[group_key]) {
      const Prefix prefix = parse_prefix(group["prefix"].get<std::string>());
      group["prefix_argument"] = format_prefix_argument(prefix);
      group["replay_command"] = format_replay_command(report, index, prefix, options);
    }
  }
  return program;
}

}  // namespace

Json build_bug_json(bool has_baseline, const IdentifiedBug& identified) {
  const BugGroup& bug = *identified.group;
  const Json baseline_status = identified.is_in_other_run ? "known" : "new";
  const ExampleOutput output = ExampleOutput::decode_output(bug.output);
  return {{"id", identified.id},
          {"baseline_status", has_baseline ? baseline_status : Json()},
          {"kind", get_outcome_name(bug.kind)},
          {"prefix", format_prefix(bug.prefix)},
          {"preemption_count", bug.preemption_count},
          {"deviation_count", count_deviations(bug.prefix)},
          {"schedule_count", bug.schedule_count},
          {"message", bug.message},
          {"location", bug.location},
          {"deviations", output.deviations},
          {"output", output.program_output}};
}

Json build_page_json(const RunReport& report, const ReportOptions& options) {
  Json json = build_run_json(report);
  json["summary"] = summarize_run(report);
  json["notes"] = list_run_notes(report, options);
  json["start_unix_time_ms"] = report.run.start_unix_time_ms;
  json["deadline_ms"] = convert_optional(report.run.options.deadline_ms);
  json["timing_chart"] = build_timing_chart_json(report);
  json["throughput"] = build_json_array(report.run.throughput, build_throughput_json);
  return json;
}

std::string format_json_report(const RunReport& report) {
  return serialize_with_programs(
      build_run_json(report), report.run.programs.size(),
      [&](size_t index) { return build_program_json(report, index).json; });
}

std::string format_annotated_json_report(const RunReport& report, const ReportOptions& options) {
  return serialize_with_programs(
      build_page_json(report, options), report.run.programs.size(),
      [&](size_t index) { return build_annotated_program_json(report, index, options); });
}

}  // namespace heddle
