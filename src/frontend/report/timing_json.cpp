#include "frontend/report/timing_json.h"

#include <algorithm>
#include <numeric>

#include "frontend/report/description.h"

namespace heddle {
namespace {

constexpr size_t kMaxCostlyProgramCount = 10;

double convert_us_to_seconds(uint64_t time_us) { return static_cast<double>(time_us) / 1e6; }

// Since the submission. A worker's clock may be behind the coordinator's.
Json convert_to_run_seconds(const RunReport& report, int64_t unix_time_ms) {
  return convert_to_seconds(std::max<int64_t>(0, unix_time_ms - report.run.submit_unix_time_ms));
}

// Sums the intervals that start at or before `end_ms`.
ActivityTimes sum_intervals(const RunTiming& timing, int64_t end_ms) {
  ActivityTimes total;
  int64_t start_ms = timing.start_ms;
  for (const ActivityTimes& interval : timing.intervals) {
    if (start_ms <= end_ms) total.add_times(interval);
    start_ms += timing.interval_ms;
  }
  return total;
}

Json build_phases_json(const RunReport& report) {
  const RunTiming& timing = report.result.timing;
  Json phases = Json::array();
  const auto add_phase = [&](const std::string& name, const PhaseTiming& phase) {
    phases.push_back(
        {{"name", name},
         {"core_count", phase.core_count},
         {"median_seconds", convert_to_run_seconds(report, phase.median_ms)},
         {"percentile_90_seconds", convert_to_run_seconds(report, phase.percentile_90_ms)},
         {"last_seconds", convert_to_run_seconds(report, phase.last_ms)}});
  };
  add_phase("first range started", timing.first_range_start);
  for (const auto& [preemption_count, phase] : timing.pass_ends)
    add_phase("last range with " + format_quantity(preemption_count, "preemption") + " ended",
              phase);
  add_phase("last range ended", timing.last_range_end);
  return phases;
}

Json build_activities_json(const RunTiming& timing) {
  const ActivityTimes total = sum_intervals(timing, INT64_MAX);
  const ActivityTimes before_tail = sum_intervals(timing, timing.last_range_end.percentile_90_ms);
  Json activities = Json::array();
  for (const Activity activity : ActivityTimes::list_activities()) {
    const ActivityName& name = kActivityNames[static_cast<size_t>(activity)];
    activities.push_back(
        {{"name", name.key},
         {"description", name.description},
         {"core_seconds", convert_us_to_seconds(total.get_time_us(activity))},
         {"core_seconds_before_tail", convert_us_to_seconds(before_tail.get_time_us(activity))}});
  }
  return activities;
}

Json build_costliest_programs_json(const RunReport& report) {
  const auto get_busy_time_us = [&](size_t index) {
    const bool is_reused = !report.run.programs[index].reused_from.empty();
    return is_reused ? 0 : report.result.programs[index].statistics.busy_time_us;
  };
  std::vector<size_t> indexes(report.run.programs.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::erase_if(indexes, [&](size_t index) { return get_busy_time_us(index) == 0; });
  std::ranges::stable_sort(indexes, std::greater(), get_busy_time_us);
  indexes.resize(std::min(indexes.size(), kMaxCostlyProgramCount));
  return build_json_array(indexes, [&](size_t index) {
    const ProgramResult& result = report.result.programs[index];
    return Json{{"name", report.run.programs[index].name},
                {"busy_seconds", convert_us_to_seconds(get_busy_time_us(index))},
                {"schedule_count", result.schedule_count + result.sample_count}};
  });
}

Json build_core_json(const RunReport& report, const CoreTiming& core) {
  return {{"worker", core.worker_name},
          {"slot", core.slot_index},
          {"end_seconds", convert_to_run_seconds(report, core.end_ms)},
          {"last_program", report.run.programs.at(core.last_program_index).name},
          {"core_seconds", convert_us_to_seconds(core.times.get_total_us())},
          {"off_cpu_seconds", convert_us_to_seconds(core.times.get_time_us(Activity::kOffCpu))},
          {"waiting_seconds", convert_us_to_seconds(core.times.get_total_us() -
                                                    core.times.get_total_us(is_execution))}};
}

}  // namespace

Json build_timing_json(const RunReport& report) {
  const RunTiming& timing = report.result.timing;
  const PhaseTiming& end = timing.last_range_end;
  if (end.core_count == 0) return {};
  const uint64_t execution_us = sum_intervals(timing, INT64_MAX).get_total_us(is_execution);
  const RunInfo& run = report.run;
  return {{"worker_count", timing.worker_count},
          {"core_count", end.core_count},
          {"balanced_seconds", convert_us_to_seconds(execution_us / end.core_count)},
          {"tail_seconds", convert_to_seconds(end.last_ms - end.percentile_90_ms)},
          {"report_seconds",
           run.is_sealed() ? convert_to_run_seconds(report, run.seal.finish_unix_time_ms) : Json()},
          {"phases", build_phases_json(report)},
          {"activities", build_activities_json(timing)},
          {"costliest_programs", build_costliest_programs_json(report)},
          {"last_cores", build_json_array(timing.last_cores, [&](const CoreTiming& core) {
             return build_core_json(report, core);
           })}};
}

Json build_timing_chart_json(const RunReport& report) {
  const RunTiming& timing = report.result.timing;
  if (timing.intervals.empty()) return {};
  const auto list_core_counts = [&](const ActivityTimes& interval) {
    Json counts = Json::array();
    for (const Activity activity : ActivityTimes::list_activities())
      counts.push_back(static_cast<double>(interval.get_time_us(activity)) / 1e3 /
                       static_cast<double>(timing.interval_ms));
    return counts;
  };
  return {{"start_seconds", convert_to_run_seconds(report, timing.start_ms)},
          {"interval_seconds", convert_to_seconds(timing.interval_ms)},
          {"core_counts", build_json_array(timing.intervals, list_core_counts)}};
}

}  // namespace heddle
