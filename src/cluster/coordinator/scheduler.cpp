#include "cluster/coordinator/scheduler.h"

#include <algorithm>

#include "cluster/coordinator/estimate_requests.h"
#include "cluster/coordinator/range_planner.h"
#include "cluster/coordinator/slot_assigner.h"
#include "cluster/run/run_report.h"

namespace heddle {
namespace {

// The leader sends its deepening limit to the program's slots, and the other coordinators read it
// from their reports, so all partitions get the same passes.
void adopt_deepening_limit(const ProgramSurvey& survey) {
  std::map<uint32_t, size_t> slot_counts;
  for (const SlotHandle& slot : survey.slots) ++slot_counts[slot.get_report().deepening_limit()];
  if (slot_counts.empty()) return;
  const auto get_count = [](const auto& entry) { return entry.second; };
  survey.program->set_deepening_limit(std::ranges::max_element(slot_counts, {}, get_count)->first);
}

}  // namespace

Scheduler::Scheduler(EventLoop& loop, const CoordinatorOptions& options, const Catalog& catalog,
                     Membership& membership, WorkerRegistry& workers, const ActiveRunMap& runs)
    : options_(options),
      catalog_(catalog),
      membership_(membership),
      workers_(workers),
      runs_(runs),
      availability_(options, catalog, membership, workers),
      scope_(loop) {
  scope_.post_task(kTuning.rounds.period_ms, [this] { run_periodic_round(); });
}

void Scheduler::request_round() {
  if (std::exchange(is_round_scheduled_, true)) return;
  scope_.post_task(std::max<int64_t>(0, next_round_time_ms_ - scope_.get_time_ms()), [this] {
    is_round_scheduled_ = false;
    run_round(false);
  });
}

double Scheduler::get_fair_slot_count(const ActiveRun& run) const {
  double total_priority = 0;
  for (const auto& [run_id, other] : runs_) total_priority += other->get_info().options.priority;
  double busy_slot_count = 0;
  for (const ProgramState& program : run.get_programs()) busy_slot_count += program.busy_slot_count;
  const RunOptions& options = run.get_info().options;
  const double share = get_slot_count() * (options.priority / total_priority);
  return std::max(busy_slot_count,
                  options.max_slots > 0 ? std::min<double>(share, options.max_slots) : share);
}

void Scheduler::run_periodic_round() {
  availability_.advance_absences();
  run_round(true);
  uint64_t busy_slot_count = 0;
  for (const auto& [run_id, run] : runs_) {
    for (ProgramState& program : run->get_programs()) {
      busy_slot_count += program.busy_slot_count;
      program.age_ms += kTuning.rounds.period_ms;
      program.service_core_ms += kTuning.rounds.period_ms * program.busy_slot_count;
      if (program.busy_slot_count > 0) program.active_time_ms += kTuning.rounds.period_ms;
    }
  }
  slot_gauge_.set_value(get_slot_count());
  busy_slot_gauge_.set_value(static_cast<double>(busy_slot_count));
  run_gauge_.set_value(static_cast<double>(runs_.size()));
  scope_.post_task(kTuning.rounds.period_ms, [this] { run_periodic_round(); });
}

void Scheduler::run_round(bool is_periodic) {
  const RoundContext context = begin_round();
  const RunSurveyMap surveys = survey_runs(context, is_periodic);
  const bool is_leader = membership_.is_leader() && catalog_.is_loaded();
  int64_t item_count = get_slot_count();
  for (const auto& [run_id, run_survey] : surveys) {
    ActiveRun& run = *run_survey.run;
    // Each run may also use an equal share of the grant rate, which shortens a small run's tail.
    int64_t run_slot_count = 0;
    for (const ProgramSurvey& survey : run_survey.programs) {
      run_slot_count += std::ssize(survey.slots);
    }
    const int64_t min_piece_ms =
        std::clamp(run_slot_count * std::ssize(surveys) / kTuning.pieces.max_grants_per_ms,
                   kTuning.pieces.min_duration_ms, context.min_piece_ms);
    for (const ProgramSurvey& survey : run_survey.programs) {
      if (survey.open_passes.empty()) continue;
      item_count += 1 + std::ssize(survey.open_passes.back().free_ranges) /
                            kTuning.rounds.free_ranges_per_item;
      const size_t grant_count = plan_grants_and_splits(survey, context, min_piece_ms);
      grant_count_ += grant_count;
      grant_counter_.add_value(static_cast<double>(grant_count));
      if (run_survey.has_new_plan) plan_truncations(survey, context);
      if (is_periodic || is_leader) request_prediction(survey, context.now_ms);
      if (is_periodic && is_leader) request_probes(run, survey, context.now_ms);
      if (survey.awaits_refresh) run.request_refresh();
    }
    if (is_leader) run.advance_lifecycle(run_survey.has_live_lease);
  }
  if (is_leader) SlotAssigner(runs_, workers_, context).assign_slots(surveys, is_periodic);
  workers_.send_responses(membership_.is_member());
  next_round_time_ms_ = context.now_ms + item_count / kTuning.rounds.items_per_ms;
}

RoundContext Scheduler::begin_round() {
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
      options_.lease_timeout_ms,
      get_slot_count(),
      std::max(kTuning.pieces.min_duration_ms, busy_slot_count / kTuning.pieces.max_grants_per_ms)};
}

RunSurveyMap Scheduler::survey_runs(const RoundContext& context, bool is_periodic) {
  RunSurveyMap surveys = collect_surveys(runs_, workers_, context);
  for (auto& [run_id, survey] : surveys) {
    if (!survey.run->is_exploring() || !survey.run->is_schedulable()) continue;
    survey.has_new_plan = is_periodic || std::ranges::any_of(survey.run->get_programs(),
                                                             &ProgramState::is_plan_stale);
    if (survey.has_new_plan) plan_run(survey);
    for (ProgramSurvey& program : survey.programs) {
      if (!membership_.is_leader() || !program.program->get_tree_estimate()) {
        adopt_deepening_limit(program);
      }
      survey_program(program, context);
    }
  }
  return surveys;
}

void Scheduler::plan_run(RunSurvey& survey) const {
  const double slot_count = get_fair_slot_count(*survey.run);
  if (survey.run->get_info().options.sample || slot_count == 0) return;
  std::vector<ProgramState>& programs = survey.run->get_programs();
  std::vector<PlannedProgram> planned;
  planned.reserve(programs.size());
  for (const ProgramState& program : programs) {
    const std::optional<WorkEstimate> work = program.estimate_remaining_work();
    planned.push_back({work ? std::optional(work->core_ms) : std::nullopt,
                       program.estimate_next_length_core_ms(),
                       static_cast<double>(program.service_core_ms), program.plan});
  }
  const int64_t time_left_ms = survey.run->get_time_left_ms().value_or(kDefaultFinishHorizonMs);
  plan_programs(planned, slot_count * static_cast<double>(time_left_ms));
  for (size_t index = 0; index < programs.size(); ++index) {
    ProgramState& program = programs[index];
    program.plan = planned[index].plan;
    program.is_plan_stale = false;
    if (membership_.is_leader() && !program.is_finished) program.update_deepening_limit(slot_count);
  }
}

}  // namespace heddle
