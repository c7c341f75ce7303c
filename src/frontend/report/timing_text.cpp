#include <fmt/core.h>

#include "base/duration.h"
#include "frontend/report/description.h"
#include "frontend/report/text_report.h"
#include "frontend/report/text_table.h"
#include "frontend/report/timing_json.h"

namespace heddle {
namespace {

std::string format_seconds(double seconds) {
  return format_duration(static_cast<int64_t>(seconds * 1000));
}

std::string format_share(double part, double total) {
  return fmt::format("{:.1f}%", total > 0 ? 100 * part / total : 0);
}

double sum_field(const Json& rows, const char* key) {
  double total = 0;
  for (const Json& row : rows) total += row[key].get<double>();
  return total;
}

std::string format_rows(std::vector<std::string> headings, const Json& rows, auto make_cells) {
  TextTable table{std::move(headings)};
  for (const Json& row : rows) table.push_back(make_cells(row));
  return "\n" + format_text_table(std::move(table));
}

}  // namespace

std::string format_timing_text(const RunReport& report) {
  const Json timing = build_timing_json(report);
  if (timing.is_null()) {
    return fmt::format(
        "Run {} has no timing figures: it has stored no result of its own, or an earlier release "
        "ran it.\n",
        report.run.run_id);
  }
  std::string text = fmt::format("Run {} on {} of {}: ", report.run.run_id,
                                 format_quantity(timing["core_count"], "core"),
                                 format_quantity(timing["worker_count"], "worker"));
  text += report.run.is_sealed() ? fmt::format("the report was ready after {}.\n",
                                               format_seconds(timing["report_seconds"]))
                                 : "still running.\n";
  text += fmt::format(
      "Evenly spread and without waiting, the execution takes {}. The long tail, from 90% of the "
      "cores to the last, is {}.\n",
      format_seconds(timing["balanced_seconds"]), format_seconds(timing["tail_seconds"]));

  using Cells = std::vector<std::string>;
  text +=
      format_rows({"Phase", "Cores", "50%", "90%", "Last"}, timing["phases"], [](const Json& row) {
        return Cells{row["name"], row["core_count"].dump(), format_seconds(row["median_seconds"]),
                     format_seconds(row["percentile_90_seconds"]),
                     format_seconds(row["last_seconds"])};
      });
  const double total_seconds = sum_field(timing["activities"], "core_seconds");
  const double before_tail_seconds = sum_field(timing["activities"], "core_seconds_before_tail");
  text += format_rows({"Activity", "Core time", "Share", "Before the tail"}, timing["activities"],
                      [&](const Json& row) {
                        return Cells{
                            row["description"], format_seconds(row["core_seconds"]),
                            format_share(row["core_seconds"], total_seconds),
                            format_share(row["core_seconds_before_tail"], before_tail_seconds)};
                      });
  text +=
      format_rows({"Program", "Core time", "Share", "Schedules", "Core-ms each"},
                  timing["costliest_programs"], [&](const Json& row) {
                    const double seconds = row["busy_seconds"];
                    const double count = row["schedule_count"];
                    return Cells{row["name"], format_seconds(seconds),
                                 format_share(seconds, total_seconds), row["schedule_count"].dump(),
                                 count > 0 ? fmt::format("{:.3f}", 1000 * seconds / count) : ""};
                  });
  text += format_rows({"Last cores", "Ended", "Last program", "Off CPU", "Waiting"},
                      timing["last_cores"], [](const Json& row) {
                        return Cells{fmt::format("{}, slot {}", row["worker"].get<std::string>(),
                                                 row["slot"].dump()),
                                     format_seconds(row["end_seconds"]), row["last_program"],
                                     format_share(row["off_cpu_seconds"], row["core_seconds"]),
                                     format_share(row["waiting_seconds"], row["core_seconds"])};
                      });
  return text;
}

}  // namespace heddle
