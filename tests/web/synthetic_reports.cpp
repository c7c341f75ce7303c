// Runs the report formatters and the dashboard server on synthetic data: runs of 50 programs and a
// cluster of 1,000 workers. TEXT goes into every field that a user or a test program controls.
//
//   synthetic_reports TEXT serve
//   synthetic_reports TEXT text|json|junit|html complete|incomplete|running|sampled|suite-COUNT
//   synthetic_reports TEXT estimate exact|lower_bound
#include <fmt/core.h>

#include <iostream>
#include <map>

#include "base/error.h"
#include "execution/replay/trace_format.h"
#include "frontend/report/estimate_report.h"
#include "frontend/web/dashboard_server.h"

namespace heddle {
namespace {

constexpr int kProgramCount = 50;
constexpr int kWorkerCount = 1000;
constexpr int64_t kStartTimeMs = 1'800'000'000'000;

std::string make_trace_json(const std::string& text, size_t leading_step_count = 0) {
  Trace trace;
  trace.record.findings = {{Outcome::kAssertion, text, text}};
  for (const ThreadId thread : {0, 0, 1, 2, 2, 1}) {
    trace.steps.push_back({thread, "store", text, text, "release", text, text});
  }
  trace.steps[3].is_forced = trace.steps[3].is_preemption = true;
  trace.steps.insert(trace.steps.begin(), leading_step_count, trace.steps.front());
  trace.findings = {{trace.record.findings[0], {{1, text, text, {{.function = text}}}}}};
  return format_trace_json(trace);
}

RunReport make_complete_report(const std::string& text) {
  RunReport report;
  report.run = {
      .options = {.label = text},
      .phase = RunPhase::kSealed,
      .submit_unix_time_ms = kStartTimeMs,
      .start_unix_time_ms = kStartTimeMs,
      .seal = {.finish_unix_time_ms = kStartTimeMs + 90'000, .is_complete = true},
      .throughput = {
          {kStartTimeMs, 0}, {kStartTimeMs + 30'000, 30'000}, {kStartTimeMs + 90'000, 116'100}}};
  for (int index = 0; index < kProgramCount; ++index) {
    report.run.programs.push_back({index == 0 ? text : "program_" + std::to_string(index)});
    report.result.programs.push_back({.is_complete = true,
                                      .completed_bound = 2,
                                      .schedule_count = 2322,
                                      .schedule_counts_by_preemptions = {13, 213, 2096},
                                      .has_switch_points = true,
                                      .statistics = {.cpu_time_us = 1'900'000}});
  }
  report.progress.programs.resize(kProgramCount);

  auto& programs = report.run.programs;
  auto& results = report.result.programs;
  results[0].bugs = {{Outcome::kAssertion, text, 14, parse_prefix("7:2,11:1"), 2, 0, text, text}};
  programs[1].limits.max_switches = 3;
  programs[2].settings.race_check = false;
  programs[2].settings.max_spurious_events = 1;
  programs[2].uninstrumented_functions = {text};
  results[2].suppressions = {{text, 5}};
  results[2].fairness_excluded_choice = true;
  results[3].has_switch_points = false;
  return report;
}

BugGroup make_bug(const std::string& location) {
  return {Outcome::kAssertion,         location, 3, parse_prefix("7:2"), 1, 0,
          "assertion failed: is_valid"};
}

// A night with a baseline. The index of a program modulo 20 selects its result.
RunReport make_suite_report(const std::string& text, int program_count) {
  RunReport report = make_complete_report(text);
  report.run.seal.is_complete = false;
  report.run.stop_reason = StopReason::kDeadline;
  report.run.options.deadline_ms = 90'000;
  report.run.options.baseline_run_id = "previous";
  report.run.programs.assign(program_count, {});
  report.result.programs = std::vector(program_count, report.result.programs.back());
  report.progress.programs.resize(program_count);
  const auto baseline = std::make_shared<RunReport>(RunReport{{.phase = RunPhase::kSealed}});
  for (int index = 0; index < program_count; ++index) {
    ProgramSpec& program = report.run.programs[index];
    ProgramResult& result = report.result.programs[index];
    program.name = fmt::format("case_{:06}{}", index, index == 19 ? text : "");
    const auto add_old_bug = [&](const std::string& location) {
      baseline->run.programs.push_back(program);
      baseline->result.programs.push_back(
          {.is_complete = true, .schedule_count = 9, .bugs = {make_bug(location)}});
    };
    const int type = index % 20;
    if (type < 7) {
      result = {.completed_switches = type < 2 ? 1 : 2,
                .next_length_unexplored_count = 1000,
                .schedule_count = 100,
                .schedule_counts_by_preemptions = {10, 90, 0},
                .unexplored_prefix_count = 1000,
                .has_switch_points = true,
                .statistics = {.busy_time_us = 100'000},
                .has_read_cpu_count = type == 0};
      if (type == 0) add_old_bug("unverified.c:1");
    } else if (type < 10) {
      const std::string cause =
          type == 7 ? text : fmt::format("not supported: fork at test_{}.c:9", index);
      result = {.schedule_counts_by_preemptions = {0, 0, 0},
                .unexplored_prefix_count = 1,
                .blocked_groups = {{cause, 1}}};
    } else if (type == 10) {
      program.reused_from = "previous";
    } else if (type == 11) {
      add_old_bug("fixed.c:1");
    } else if (type == 12) {
      add_old_bug("known.c:1");
      result.bugs = {make_bug("known.c:1")};
    } else if (type == 18) {
      result.bugs = {make_bug(fmt::format("rare_{}.c:1", index))};
    } else if (type == 19) {
      result.bugs = {make_bug("common.c:1")};
      result.bugs[0].prefix = parse_prefix("7:late0");
    }
  }
  report.baseline = baseline;
  return report;
}

RunReport make_report(const std::string& text, const std::string& run_id) {
  if (run_id == "shallow") {
    RunReport report = make_suite_report(text, 20);
    for (const size_t index : {0, 1, 2}) report.result.programs[index].completed_switches = 0;
    report.result.programs[2].next_length_unexplored_count = 1'000'000;
    return report;
  }
  if (run_id.starts_with("suite-")) {
    RunReport report = make_suite_report(text, std::stoi(run_id.substr(run_id.find('-') + 1)));
    report.run.run_id = run_id;
    return report;
  }
  RunReport report = make_complete_report(text);
  report.run.run_id = run_id;
  if (run_id == "complete") return report;

  report.run.seal.is_complete = false;
  ProgramResult& unfinished = report.result.programs[1];
  unfinished.is_complete = false;
  unfinished.completed_bound = 1;
  if (run_id == "incomplete") {
    report.run.stop_reason = StopReason::kDeadline;
    unfinished.unexplored_prefix_count = 40;
    unfinished.divergence_count = 2;
    unfinished.divergences = {{parse_prefix("3:1"), {9, text, text}},
                              {parse_prefix("2:1"), {std::nullopt, text, text}}};
    unfinished.blocked_groups = {{text, 7, parse_prefix("5:2")}};
  } else if (run_id == "running" || run_id == "stalled" || run_id == "late") {
    report.run.phase = RunPhase::kExploring;
    report.progress.programs[1] = {4, 9000, 60'000, true, TreeLimits{2, 2}};
    report.progress.cluster_slot_count = kWorkerCount;
    report.progress.remaining_ms = 600'000;
    report.progress.reaches_deadline = run_id == "late";
    if (run_id == "stalled") report.progress.mark_stalled(text);
  } else if (run_id == "sampled") {
    report.run.options.sample = SampleSpec();
    for (ProgramResult& result : report.result.programs) {
      result = {.bugs = result.bugs, .sample_count = 10'000};
    }
  } else if (run_id == "long_prefix") {
    Prefix& prefix = report.result.programs[0].bugs[0].prefix;
    for (uint32_t step = 1000; step < 3000; ++step) prefix.push_back({step, prefix[0].choice});
  } else {
    throw Error(ErrorCode::kNotFound, "no run has the ID " + run_id);
  }
  return report;
}

ClusterStatus make_cluster_status(const std::string& text) {
  ClusterStatus status{.coordinators = {{"coordinator-0", true, true}},
                       .storage_nodes = {{"storage-0", true, true, true},
                                         {"storage-1", true, true, false},
                                         {.node_name = "storage-2", .error = text}}};
  status.etcd_members = {{"etcd-0", EtcdHealth::kRecovering, text}};
  for (int index = 1; index < kWorkerCount; ++index) {
    status.workers.push_back({"worker-" + std::to_string(index), {}, "", 1, 1, 70});
  }
  status.workers.push_back({text, WorkerHealth::kFaulty, text, 1});
  return status;
}

void serve_synthetic_dashboard(const std::string& text) {
  std::vector<RunInfo> runs;
  for (const char* run_id : {"running", "incomplete", "sampled", "complete"}) {
    runs.push_back(make_report(text, run_id).run);
  }
  // Only a suite has a version. The other runs are polled, so that a test can change their views.
  const auto get_run_record = [&](const std::string& run_id) {
    return RunInfo{.phase =
                       run_id.starts_with("suite-") ? RunPhase::kSealed : RunPhase::kExploring};
  };
  DashboardServer server({.list_runs = [&] { return runs; },
                          .get_run_record = get_run_record,
                          .get_status = std::bind_front(make_report, text),
                          .get_cluster_status = std::bind_front(make_cluster_status, text),
                          .get_trace_json =
                              [&](const std::string& run_id, const auto&...) {
                                return make_trace_json(text, run_id == "long_prefix" ? 500 : 0);
                              }},
                         {.listen_address = "127.0.0.1:0"});
  std::cout << server.get_url() << std::endl;
  server.serve_requests();
}

void print_estimate(const std::string& text, bool is_lower_bound) {
  TreeEstimate tree{.counts = {{1}, {999}}};
  tree.is_exact = !is_lower_bound;
  tree.is_lower_bound = is_lower_bound;
  tree.core_seconds_per_schedule = 7.2;
  const ProgramEstimate program{text, {.bound = 0}, tree};
  std::cout << format_estimate_text({.programs = {program}, .core_count = 1});
}

void print_report(const std::string& text, const std::string& format, const std::string& run_id) {
  if (format == "estimate") return print_estimate(text, run_id == "lower_bound");
  const std::map<std::string, ReportFormat> formats = {{"text", ReportFormat::kText},
                                                       {"json", ReportFormat::kJson},
                                                       {"junit", ReportFormat::kJunit},
                                                       {"html", ReportFormat::kHtml}};
  const ReportOptions options{
      .target_arguments = {"--data-dir", "my data"},
      .provide_trace = [&](const auto&...) { return make_trace_json(text); }};
  std::cout << format_report(make_report(text, run_id), formats.at(format), options);
}

}  // namespace
}  // namespace heddle

int main(int argc, char** argv) {
  if (argc == 3) heddle::serve_synthetic_dashboard(argv[1]);
  if (argc != 4) return 2;
  heddle::print_report(argv[1], argv[2], argv[3]);
}
