#include "cluster/coordinator/cluster_scheduler.h"

#include <algorithm>
#include <cmath>

#include "cluster/coordinator/estimate_requests.h"
#include "cluster/coordinator/range_planner.h"
#include "cluster/coordinator/slot_assigner.h"
#include "cluster/run/run_report.h"

namespace heddle {
namespace {

// The leader sends its deepening limit to the program's slots, and the other coordinators read it
// from their reports, so all partitions get the same passes.
void adopt_deepening_limit(const ProgramSnapshot& snapshot) {
  std::map<uint32_t, size_t> slot_counts;
  for (const SlotHandle& slot : snapshot.slots) ++slot_counts[slot.get_report().deepening_limit()];
  if (slot_counts.empty()) return;
  const auto get_count = [](const auto& entry) { return entry.second; };
  snapshot.program->set_deepening_limit(
      std::ranges::max_element(slot_counts, {}, get_count)->first);
}

// The service of batch items is added when they are acknowledged.
void record_service(const RunSnapshot& run_snapshot, bool is_periodic) {
  ActiveRun& run = *run_snapshot.run;
  run.busy_slot_count = std::ranges::count_if(run_snapshot.batch_slots, [](const SlotHandle& slot) {
    return is_running_batch(slot.get_report());
  });
  for (const auto& [index, snapshot] : run_snapshot.programs) {
    ProgramState& program = *snapshot.program;
    run.busy_slot_count += program.busy_slot_count;
    if (!is_periodic || program.busy_slot_count == 0) continue;
    const int64_t service_ms = kTuning.rounds.period_ms * program.busy_slot_count;
    program.service_core_ms += service_ms;
    run.service_core_ms += service_ms;
    program.active_time_ms += kTuning.rounds.period_ms;
  }
}

}  // namespace

ClusterScheduler::ClusterScheduler(EventLoop& loop, const CoordinatorOptions& options,
                                   const Catalog& catalog, Membership& membership,
                                   WorkerRegistry& workers, const ActiveRunMap& runs)
    : options_(options),
      catalog_(catalog),
      membership_(membership),
      workers_(workers),
      runs_(runs),
      availability_(options, catalog, membership, workers),
      scope_(loop) {
  scope_.post_task(kTuning.rounds.period_ms, [this] { run_periodic_round(); });
}

void ClusterScheduler::request_round() {
  if (std::exchange(is_round_scheduled_, true)) return;
  scope_.post_task(std::max<int64_t>(0, next_round_time_ms_ - scope_.get_time_ms()), [this] {
    is_round_scheduled_ = false;
    run_round(false);
  });
}

double ClusterScheduler::get_fair_slot_count(const ActiveRun& run) const {
  std::map<std::string_view, double> priorities_by_team;
  for (const auto& [run_id, other] : runs_) {
    priorities_by_team[other->get_info().team_name] += other->get_info().options.priority;
  }
  const double total_priority =
      priorities_by_team[run.get_info().team_name] * static_cast<double>(priorities_by_team.size());
  const RunOptions& options = run.get_info().options;
  const double share = get_slot_count() * (options.priority / total_priority);
  return std::max<double>(run.busy_slot_count, options.max_slots > 0
                                                   ? std::min<double>(share, options.max_slots)
                                                   : share);
}

void ClusterScheduler::run_periodic_round() {
  availability_.advance_absences();
  run_round(true);
  age_ms_ += kTuning.rounds.period_ms;
  uint64_t busy_slot_count = 0;
  for (const auto& [run_id, run] : runs_) busy_slot_count += run->busy_slot_count;
  slot_gauge_.set_value(get_slot_count());
  busy_slot_gauge_.set_value(static_cast<double>(busy_slot_count));
  run_gauge_.set_value(static_cast<double>(runs_.size()));
  scope_.post_task(kTuning.rounds.period_ms, [this] { run_periodic_round(); });
}

void ClusterScheduler::run_round(bool is_periodic) {
  const RoundContext context = begin_round();
  RunSnapshotMap snapshots = collect_snapshots(runs_, workers_, context);
  int64_t item_count = get_slot_count();
  for (auto& [run_id, snapshot] : snapshots) {
    if (snapshot.run->is_exploring() && snapshot.run->is_schedulable()) {
      evaluate_run(snapshot, context, is_periodic);
    }
    record_service(snapshot, is_periodic);
    if (snapshot.is_evaluated) item_count += command_slots(snapshot, context, is_periodic);
    if (is_leader() && snapshot.is_evaluated && options_.runs_checks) {
      snapshot.run->get_checker().plan_checks(workers_, context, is_periodic);
    }
    if (is_leader()) snapshot.run->advance_lifecycle(snapshot.has_live_lease);
  }
  if (is_leader()) SlotAssigner(workers_, context).assign_slots(snapshots, is_periodic);
  workers_.send_responses(membership_.is_member());
  next_round_time_ms_ = context.now_ms + item_count / kTuning.rounds.items_per_ms;
}

RoundContext ClusterScheduler::begin_round() {
  const int64_t now_ms = scope_.get_time_ms();
  availability_.update_workers(now_ms);
  const bool reaches_storage =
      catalog_.is_readable() && std::ranges::none_of(runs_, [](const auto& entry) {
        return entry.second->is_recovering() || entry.second->get_storage_uptime_ms() == 0;
      });
  availability_.update_eligibility(reaches_storage, now_ms);
  const int64_t busy_slot_count = get_slot_count() - availability_.get_spare_slot_count();
  return {
      scope_.get_loop(),
      membership_,
      availability_.get_retry_candidates(),
      now_ms,
      age_ms_,
      options_.lease_timeout_ms,
      get_slot_count(),
      std::max(kTuning.pieces.min_duration_ms, busy_slot_count / kTuning.pieces.max_grants_per_ms)};
}

bool ClusterScheduler::uses_batches(const ActiveRun& run) const {
  const RunInfo& info = run.get_info();
  if (info.options.sample) return false;
  const size_t program_count = run.get_programs().size();
  const bool lacks_slots = static_cast<double>(program_count) > std::ceil(get_fair_slot_count(run));
  return options_.uses_batches.value_or(
      program_count >= kTuning.batches.min_program_count_with_spare_slots ||
      (lacks_slots &&
       (info.options.deadline_ms || program_count >= kTuning.batches.min_program_count)));
}

RunCapacity ClusterScheduler::estimate_capacity(const ActiveRun& run) const {
  const int64_t time_left_ms = run.get_time_left_ms().value_or(kDefaultFinishHorizonMs);
  const double available_ms =
      std::max(1.0, get_fair_slot_count(run)) * static_cast<double>(time_left_ms);
  return {available_ms, static_cast<double>(run.service_core_ms), run.get_programs().size()};
}

void ClusterScheduler::evaluate_run(RunSnapshot& snapshot, const RoundContext& context,
                                    bool is_periodic) const {
  ActiveRun& run = *snapshot.run;
  ProgramQueue& queue = run.get_queue();
  if (!queue.is_started()) queue.start_queue(uses_batches(run));
  snapshot.is_evaluated = true;
  run.get_batch_planner().update_batches(snapshot.live_batches);
  snapshot.has_new_plan = queue.is_plan_due(is_periodic, context.now_ms);
  if (snapshot.has_new_plan) queue.update_plan(estimate_capacity(run), context.now_ms);
  queue.select_programs(get_slot_count() + kTuning.rounds.extra_evaluated_program_count,
                        snapshot.programs);
  for (auto& [index, program_snapshot] : snapshot.programs) {
    ProgramState& program = *program_snapshot.program;
    if (!membership_.is_leader() || !program.get_tree_estimate()) {
      adopt_deepening_limit(program_snapshot);
    } else if (program.has_new_plan() && program_snapshot.accepts_slots && !program.is_finished) {
      program.update_deepening_limit(std::max<double>(1, std::ssize(program_snapshot.slots)));
    }
    evaluate_program(program_snapshot, run.get_info().excluded_workers, context);
    queue.record_snapshot(index, program_snapshot);
  }
}

int64_t ClusterScheduler::command_slots(const RunSnapshot& run_snapshot,
                                        const RoundContext& context, bool is_periodic) {
  ActiveRun& run = *run_snapshot.run;
  // Each run may also use an equal share of the grant rate, which shortens a small run's tail.
  int64_t run_slot_count = 0;
  for (const auto& [index, snapshot] : run_snapshot.programs)
    run_slot_count += std::ssize(snapshot.slots);
  const int64_t min_piece_ms =
      std::clamp(run_slot_count * std::ssize(runs_) / kTuning.pieces.max_grants_per_ms,
                 kTuning.pieces.min_duration_ms, context.min_piece_ms);
  int64_t item_count = 0;
  size_t grant_count = 0;
  for (const auto& [index, snapshot] : run_snapshot.programs) {
    if (snapshot.open_passes.empty()) continue;
    item_count += 1 + std::ssize(snapshot.open_passes.back().free_ranges) /
                          kTuning.rounds.free_ranges_per_item;
    grant_count += plan_grants_and_splits(snapshot, context, min_piece_ms);
    if (is_periodic || run_snapshot.has_new_plan) plan_truncations(snapshot, context);
    if (is_periodic || is_leader()) request_prediction(snapshot, context);
    if (is_periodic && is_leader()) request_probes(run, snapshot, context.now_ms);
    if (snapshot.awaits_refresh) run.request_refresh();
  }
  if (is_leader()) {
    grant_count += run.get_batch_planner().grant_batches(run_snapshot.batch_slots,
                                                         estimate_capacity(run), context);
    // The periodic refreshes suffice until the last batch is acknowledged.
    if (!run_snapshot.has_live_lease && run.has_unverified_claims()) run.request_refresh();
  }
  grant_count_ += grant_count;
  grant_counter_.add_value(static_cast<double>(grant_count));
  return item_count;
}

}  // namespace heddle
