#include "cluster/coordinator/estimate_requests.h"

#include <algorithm>
#include <cmath>

namespace heddle {
namespace {

// Returns false if no slot can run the estimate.
bool send_estimate_command(const ProgramSnapshot& snapshot, int64_t time_budget_ms,
                           int64_t now_ms) {
  const auto slot = std::ranges::find_if(snapshot.slots, [](const SlotHandle& candidate) {
    return candidate.get_report().is_warm() && candidate.worker->accepts_commands();
  });
  if (slot == snapshot.slots.end()) return false;
  v1::HeartbeatResponse commands;
  v1::EstimateCommand& command = *commands.add_estimates();
  command.set_slot_index(slot->slot_index);
  command.set_time_budget_ms(time_budget_ms);
  slot->worker->add_commands(std::move(commands), now_ms);
  return true;
}

}  // namespace

void request_prediction(const ProgramSnapshot& snapshot, const RoundContext& context) {
  ProgramState& program = *snapshot.program;
  if (!program.is_sampling() && !program.get_tree_estimate() && program.schedule_time_ms > 0 &&
      context.age_ms >= program.next_prediction_age_ms &&
      send_estimate_command(snapshot, 0, context.now_ms)) {
    program.next_prediction_age_ms = context.age_ms + kTuning.estimates.prediction_retry_delay_ms;
  }
}

void request_probes(const ActiveRun& run, const ProgramSnapshot& snapshot, int64_t now_ms) {
  ProgramState& program = *snapshot.program;
  const int64_t first_delay_ms = program.get_plan().needs_probes
                                     ? kTuning.rounds.period_ms
                                     : kTuning.estimates.first_probe_delay_ms;
  const int64_t next_time_ms = program.last_estimate_active_time_ms == 0
                                   ? first_delay_ms
                                   : std::max(kTuning.estimates.first_probe_delay_ms,
                                              4 * program.last_estimate_active_time_ms);
  if (program.is_sampling() || program.active_time_ms < next_time_ms) return;
  const auto horizon_ms = static_cast<double>(std::min(
      kTuning.estimates.min_probed_duration_ms, run.get_time_left_ms().value_or(INT64_MAX) / 4));
  const std::optional<WorkEstimate> work = program.estimate_remaining_work();
  const bool is_plan_uncertain =
      program.get_plan().needs_probes && program.last_estimate_active_time_ms == 0;
  const double min_probed_core_ms = is_plan_uncertain ? kTuning.estimates.min_planned_core_ms
                                                      : horizon_ms * program.busy_slot_count;
  if (work && snapshot.is_last_pass_open() && work->core_ms < min_probed_core_ms) {
    return;
  }
  const int64_t time_budget_ms = std::clamp(
      std::clamp<int64_t>(
          std::llround(kTuning.estimates.sufficient_probe_count * program.schedule_time_ms),
          program.service_core_ms / 100, program.service_core_ms / 30),
      kTuning.estimates.min_budget_ms, kTuning.estimates.max_budget_ms);
  if (send_estimate_command(snapshot, time_budget_ms, now_ms)) {
    program.last_estimate_active_time_ms = program.active_time_ms;
  }
}

}  // namespace heddle
