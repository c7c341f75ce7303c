#include "cluster/coordinator/demand_monitor.h"

#include <algorithm>

namespace heddle {
namespace {

constexpr int64_t kDemandIntervalMs = 1'000;
// Only workers estimate programs, so a run must ask for some before it has any estimate.
constexpr double kUnknownProgramCoreMs = 1'000;
constexpr double kMinRunCoreMs = 1'000;

// A program without an estimate counts as the mean of the others.
double estimate_remaining_core_ms(const ActiveRun& run) {
  double remaining_core_ms = 0;
  double service_core_ms = 0;
  size_t known_count = 0;
  for (const ProgramState& program : run.get_programs()) {
    const std::optional<WorkEstimate> work = program.estimate_remaining_work();
    if (!work) continue;
    remaining_core_ms += work->core_ms;
    service_core_ms += static_cast<double>(program.service_core_ms);
    ++known_count;
  }
  const double mean_core_ms =
      known_count == 0 ? kUnknownProgramCoreMs
                       : (remaining_core_ms + service_core_ms) / static_cast<double>(known_count);
  const auto unknown_count = static_cast<double>(run.get_programs().size() - known_count);
  return std::max(kMinRunCoreMs, remaining_core_ms + unknown_count * mean_core_ms);
}

}  // namespace

DemandMonitor::DemandMonitor(EventLoop& loop, const ActiveRunMap& runs)
    : runs_(runs), scope_(loop) {
  publish_demand_periodically();
}

void DemandMonitor::publish_demand_periodically() {
  double total_core_ms = 0;
  for (const auto& [run_id, run] : runs_) {
    if (run->is_exploring()) total_core_ms += estimate_remaining_core_ms(*run);
  }
  gauge_.set_value(total_core_ms / 1000);
  scope_.post_task(kDemandIntervalMs, [this] { publish_demand_periodically(); });
}

}  // namespace heddle
