#include "cluster/coordinator/scheduler.h"

#include <algorithm>
#include <cmath>

#include "cluster/coordinator/placement.h"
#include "cluster/coordinator/range_planner.h"
#include "cluster/run/run_report.h"

namespace heddle {
namespace {

constexpr int64_t kPeriodicRoundIntervalMs = 250;
// A schedule that failed on fewer than three workers waits this long for an absent one. It counts
// rounds, so that a pause or a clock jump of the coordinator does not use it up.
constexpr int64_t kMaxAbsentRoundCount = 600'000 / kPeriodicRoundIntervalMs;
// A round costs about 3 us per slot and program, so this spacing limits rounds to 12% of a core.
constexpr int64_t kRoundItemsPerMs = 40;
constexpr int64_t kFreeRangesPerItem = 4;
// The shortest piece grows with the number of busy slots, which bounds the rate of grants, and so
// that of urgent heartbeats and of chunks, whatever the size of the cluster.
constexpr int64_t kMinPieceMs = 5;
constexpr int64_t kMaxGrantsPerMs = 1;
constexpr int64_t kPredictionRetryDelayMs = 1'000;
constexpr int64_t kFirstEstimateDelayMs = 3'000;
constexpr int64_t kMinEstimatedTimeMs = 30'000;
// Fewer probes often miss the size by a factor of two, so up to 3% of the time goes to reach this.
constexpr double kSufficientProbeCount = 120;
constexpr int64_t kMinEstimateBudgetMs = 300;
constexpr int64_t kMaxEstimateBudgetMs = 6'000;

bool is_exploring(const ActiveRun& run) { return run.get_info().phase == RunPhase::kExploring; }

bool has_program(const ActiveRun& run, const v1::ProgramReference& reference) {
  return run.get_info().generation == reference.generation() &&
         reference.program_index() < run.get_programs().size();
}

PlacementRun describe_run(const RunInfo& run, uint32_t slot_count) {
  PlacementRun description{run.options.priority, run.options.max_slots};
  if (run.options.deadline_ms) {  // Every program is to get a turn in the first half of the time.
    description.time_slice_ms =
        std::min(description.time_slice_ms,
                 *run.options.deadline_ms * slot_count / std::ssize(run.programs) / 2);
  }
  return description;
}

PlacementProgram describe_program(const ProgramSurvey& survey, size_t run_index,
                                  const RoundContext& context) {
  const ProgramState& program = *survey.program;
  PlacementProgram description{.run_index = run_index,
                               .demand = program.busy_slot_count,
                               .service_core_ms = program.service_core_ms,
                               .startup_ms = program.startup_ms,
                               .excluded_workers = survey.failing_workers,
                               .rank = program.plan.rank};
  if (program.plan.is_oversized) {
    description.remaining_core_ms = program.estimate_next_length_core_ms();
  } else if (const auto work = program.estimate_remaining_work()) {
    description.remaining_core_ms = work->core_ms;
  }

  uint64_t retry_count = 0;
  for (const PassSurvey& pass : survey.open_passes) {
    description.demand +=
        pass.count_spare_pieces(std::max(context.min_piece_ms, program.startup_ms));
    retry_count += std::ranges::count_if(pass.free_ranges, &FreeRange::is_retry);
  }
  const bool has_only_retries =
      retry_count > 0 && retry_count + program.busy_slot_count == description.demand;
  if (!has_only_retries) {
    // Idle slots stay while the demand is about to grow.
    if (survey.awaits_estimate ||
        (!survey.is_last_pass_open() && !program.is_finished && description.demand == 0)) {
      description.demand = std::max<uint64_t>(description.demand, survey.slots.size());
    }
    return description;
  }
  // Only a slot of a worker that has not tried the first blocked range is of use.
  const PassSurvey& pass = *std::ranges::find_if(
      survey.open_passes, [](const PassSurvey& open) { return !open.free_ranges.empty(); });
  for (const auto& [name, attempts] : program.passes.at(pass.pass).attempts_by_worker) {
    if (attempts.contains(pass.free_ranges.front().range))
      description.excluded_workers.insert(name);
  }
  return description;
}

// Returns the first partition owner to which the link of `worker` fails, or null.
const std::string* find_unreachable_owner(const WorkerState& worker, const Membership& membership) {
  const auto& failing_names = worker.get_heartbeat().failing_coordinator_names();
  const std::vector<std::string>& owner_names = membership.get_owner_names();
  const auto owner = std::find_first_of(owner_names.begin(), owner_names.end(),
                                        failing_names.begin(), failing_names.end());
  return owner == owner_names.end() ? nullptr : &*owner;
}

// Only a partition's owner grants its ranges, so a program needs one slot on a worker that reaches
// all owners. Until it has one, this excludes the other workers, unless no such worker can run it.
// Returns whether it has excluded them.
bool exclude_partly_connected_workers(const ProgramSurvey& survey,
                                      const std::map<std::string, WorkerState>& workers,
                                      std::set<std::string>& excluded_names) {
  const auto is_connected = [](const SlotHandle& slot) { return slot.worker->reaches_all_owners; };
  const auto is_candidate = [&](const auto& entry) {
    return entry.second.accepts_work() && entry.second.reaches_all_owners &&
           !excluded_names.contains(entry.first);
  };
  if (std::ranges::any_of(survey.slots, is_connected) ||
      std::ranges::none_of(workers, is_candidate)) {
    return false;
  }
  for (const auto& [name, worker] : workers) {
    if (!worker.reaches_all_owners) excluded_names.insert(name);
  }
  return true;
}

void assign_slot(const SlotHandle& slot, const v1::AssignCommand& assignment, int64_t now_ms) {
  if (!slot.worker->accepts_commands() ||
      (is_same_program(slot.get_report().program(), assignment.program()) &&
       slot.get_report().deepening_limit() == assignment.deepening_limit())) {
    return;
  }
  v1::HeartbeatResponse commands;
  (*commands.add_assignments() = assignment).set_slot_index(slot.slot_index);
  slot.worker->add_commands(commands, now_ms);
}

// Returns false if no slot can run the estimate.
bool send_estimate_command(const ProgramSurvey& survey, int64_t time_budget_ms, int64_t now_ms) {
  const auto slot = std::ranges::find_if(survey.slots, [](const SlotHandle& candidate) {
    return candidate.get_report().is_warm() && candidate.worker->accepts_commands();
  });
  if (slot == survey.slots.end()) return false;
  v1::HeartbeatResponse commands;
  v1::EstimateCommand& command = *commands.add_estimates();
  command.set_slot_index(slot->slot_index);
  command.set_time_budget_ms(time_budget_ms);
  slot->worker->add_commands(commands, now_ms);
  return true;
}

// The first estimate is predicted from the root's record, which a started executor has.
void request_prediction(const ProgramSurvey& survey, int64_t now_ms) {
  ProgramState& program = *survey.program;
  if (!program.is_sampling() && !program.get_tree_estimate() && program.schedule_time_ms > 0 &&
      program.age_ms >= program.next_prediction_age_ms &&
      send_estimate_command(survey, 0, now_ms)) {
    program.next_prediction_age_ms = program.age_ms + kPredictionRetryDelayMs;
  }
}

// Probes the tree on one slot at geometrically growing intervals, for 1 to 3% of the core time.
void request_probes(const ActiveRun& run, const ProgramSurvey& survey, int64_t now_ms) {
  ProgramState& program = *survey.program;
  const int64_t first_delay_ms =
      program.plan.is_borderline ? kPeriodicRoundIntervalMs : kFirstEstimateDelayMs;
  const int64_t next_time_ms =
      program.last_estimate_active_time_ms == 0
          ? first_delay_ms
          : std::max(kFirstEstimateDelayMs, 4 * program.last_estimate_active_time_ms);
  if (program.is_sampling() || program.active_time_ms < next_time_ms) return;
  const auto horizon_ms = static_cast<double>(
      std::min(kMinEstimatedTimeMs, run.get_time_left_ms().value_or(INT64_MAX) / 4));
  const std::optional<WorkEstimate> work = program.estimate_remaining_work();
  if (work && survey.is_last_pass_open() && work->core_ms < horizon_ms * program.busy_slot_count) {
    return;
  }
  const int64_t time_budget_ms =
      std::clamp(std::clamp<int64_t>(std::llround(kSufficientProbeCount * program.schedule_time_ms),
                                     program.service_core_ms / 100, program.service_core_ms / 30),
                 kMinEstimateBudgetMs, kMaxEstimateBudgetMs);
  if (send_estimate_command(survey, time_budget_ms, now_ms)) {
    program.last_estimate_active_time_ms = program.active_time_ms;
  }
}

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

ProgramState* find_program(const ActiveRunMap& runs, const v1::ProgramReference& reference) {
  const auto run = runs.find(reference.run_id());
  if (run == runs.end() || !has_program(*run->second, reference)) return nullptr;
  return &run->second->get_programs()[reference.program_index()];
}

Scheduler::Scheduler(EventLoop& loop, const CoordinatorOptions& options, const Catalog& catalog,
                     Membership& membership, WorkerRegistry& workers, const ActiveRunMap& runs)
    : options_(options),
      catalog_(catalog),
      membership_(membership),
      workers_(workers),
      runs_(runs),
      scope_(loop) {
  for (const std::string& name : options.worker_names) absent_round_counts_[name] = 0;
  scope_.post_task(kPeriodicRoundIntervalMs, [this] { run_periodic_round(); });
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
  const double share = slot_count_ * (options.priority / total_priority);
  return std::max(busy_slot_count,
                  options.max_slots > 0 ? std::min<double>(share, options.max_slots) : share);
}

void Scheduler::run_periodic_round() {
  for (auto& [name, round_count] : absent_round_counts_) ++round_count;
  std::erase_if(absent_round_counts_,
                [](const auto& entry) { return entry.second > kMaxAbsentRoundCount; });
  run_round(true);
  uint64_t busy_slot_count = 0;
  for (const auto& [run_id, run] : runs_) {
    for (ProgramState& program : run->get_programs()) {
      busy_slot_count += program.busy_slot_count;
      program.age_ms += kPeriodicRoundIntervalMs;
      program.service_core_ms += kPeriodicRoundIntervalMs * program.busy_slot_count;
      if (program.busy_slot_count > 0) program.active_time_ms += kPeriodicRoundIntervalMs;
    }
  }
  slot_gauge_.set_value(slot_count_);
  busy_slot_gauge_.set_value(static_cast<double>(busy_slot_count));
  run_gauge_.set_value(static_cast<double>(runs_.size()));
  scope_.post_task(kPeriodicRoundIntervalMs, [this] { run_periodic_round(); });
}

void Scheduler::run_round(bool is_periodic) {
  const RoundContext context = update_workers();
  const RunSurveyMap surveys = survey_runs(context, is_periodic);
  const bool is_leader = membership_.is_leader() && catalog_.is_loaded();
  int64_t item_count = slot_count_;
  for (const auto& [run_id, run_survey] : surveys) {
    ActiveRun& run = *run_survey.run;
    // Each run may also use an equal share of the grant rate, which shortens a small run's tail.
    int64_t run_slot_count = 0;
    for (const ProgramSurvey& survey : run_survey.programs) {
      run_slot_count += std::ssize(survey.slots);
    }
    const int64_t min_piece_ms = std::clamp(run_slot_count * std::ssize(surveys) / kMaxGrantsPerMs,
                                            kMinPieceMs, context.min_piece_ms);
    for (const ProgramSurvey& survey : run_survey.programs) {
      if (survey.open_passes.empty()) continue;
      item_count += 1 + std::ssize(survey.open_passes.back().free_ranges) / kFreeRangesPerItem;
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
  if (is_leader) assign_programs(surveys, context, is_periodic);
  workers_.send_responses(membership_.is_member());
  next_round_time_ms_ = context.now_ms + item_count / kRoundItemsPerMs;
}

RoundContext Scheduler::update_workers() {
  RoundContext context{scope_.get_loop(), membership_, scope_.get_time_ms(),
                       options_.lease_timeout_ms};
  const bool is_member = membership_.is_member();
  slot_count_ = 0;
  int64_t spare_slot_count = 0;
  auto absence = absent_round_counts_.begin();
  for (auto& [name, worker] : workers_.get_workers()) {
    worker.is_live = worker.get_silence_ms(context.now_ms) <= options_.lease_timeout_ms;
    worker.is_drained = catalog_.get_drained_workers().contains(name);
    // Without its metadata lease this coordinator may be stale, and yields to any that has one.
    worker.is_commandable = (is_member || !worker.get_heartbeat().has_member_coordinator()) &&
                            !worker.get_heartbeat().is_link_failing();
    worker.reaches_all_owners = find_unreachable_owner(worker, membership_) == nullptr;
    if (worker.accepts_work()) {
      slot_count_ += worker.get_heartbeat().slots_size();
      spare_slot_count += std::ranges::count_if(worker.get_heartbeat().slots(), is_spare_slot);
    }
    if (worker.is_live)
      absence = std::next(absent_round_counts_.insert_or_assign(absence, name, 0));
    context.retry_candidates.live_count += worker.is_live && !worker.is_drained;
  }
  for (const auto& [name, round_count] : absent_round_counts_) {
    if (!catalog_.get_drained_workers().contains(name))
      context.retry_candidates.names.push_back(name);
  }
  has_spare_slot_ = spare_slot_count > 0;
  context.min_piece_ms = std::max(kMinPieceMs, (slot_count_ - spare_slot_count) / kMaxGrantsPerMs);
  update_eligibility(context.now_ms);
  return context;
}

// A run with one slot needs a worker that reaches all owners. If there is none, the owner with the
// last name yields. Each coordinator considers only the owners before it, so this converges.
void Scheduler::update_eligibility(int64_t now_ms) {
  Eligibility eligibility = Eligibility::kNoWorker;
  for (const auto& [name, worker] : workers_.get_workers()) {
    if (!worker.is_live || worker.get_heartbeat().is_link_failing()) continue;
    const std::string* owner = find_unreachable_owner(worker, membership_);
    const bool is_partly_connected = owner != nullptr && *owner < options_.node_name;
    eligibility =
        std::max(eligibility, worker.is_drained     ? Eligibility::kOnlyDrainedWorkers
                              : is_partly_connected ? Eligibility::kOnlyPartlyConnectedWorkers
                                                    : Eligibility::kEligible);
  }
  if (eligibility != Eligibility::kOnlyPartlyConnectedWorkers) {
    partial_connection_start_ms_ = now_ms;
  } else if (now_ms - partial_connection_start_ms_ <=
             options_.lease_timeout_ms + options_.membership_ttl_ms) {
    // An owner that has failed, or that no worker reaches, loses its partitions within this time.
    eligibility = Eligibility::kEligible;
  }
  const bool reaches_storage =
      catalog_.is_readable() && std::ranges::none_of(runs_, [](const auto& entry) {
        return entry.second->is_recovering() || entry.second->get_storage_uptime_ms() == 0;
      });
  membership_.set_eligibility(reaches_storage ? eligibility : Eligibility::kStandby);
}

Scheduler::RunSurveyMap Scheduler::survey_runs(const RoundContext& context, bool is_periodic) {
  RunSurveyMap surveys;
  for (const auto& [run_id, run] : runs_) {
    RunSurvey& survey = surveys[run_id] = {run.get()};
    for (ProgramState& program : run->get_programs()) survey.programs.push_back({&program});
  }
  const auto find_run_survey = [&](const v1::ProgramReference& reference) -> RunSurvey* {
    const auto entry = surveys.find(reference.run_id());
    return entry != surveys.end() && has_program(*entry->second.run, reference) ? &entry->second
                                                                                : nullptr;
  };
  for (auto& [name, worker] : workers_.get_workers()) {
    const v1::HeartbeatRequest& heartbeat = worker.get_heartbeat();
    for (int index = 0; worker.accepts_work() && index < heartbeat.slots_size(); ++index) {
      const v1::ProgramReference& reference = heartbeat.slots(index).program();
      RunSurvey* survey = find_run_survey(reference);
      if (survey == nullptr) continue;
      survey->programs[reference.program_index()].slots.push_back(
          {&worker, static_cast<uint32_t>(index)});
    }
    for (const auto& [lease_id, lease] : worker.get_leases()) {
      const v1::ProgramReference& reference = lease.report.program();
      RunSurvey* survey = find_run_survey(reference);
      if (survey == nullptr) continue;
      ProgramSurvey& program_survey = survey->programs[reference.program_index()];
      // If storage is down for everyone, another worker would do no better.
      const bool is_expired =
          !worker.is_live || (heartbeat.is_upload_stalled() &&
                              survey->run->get_storage_uptime_ms() > options_.lease_timeout_ms);
      survey->has_live_lease |= !is_expired;
      program_survey.leases.push_back({&worker, &lease, is_expired});
    }
  }
  for (auto& [run_id, survey] : surveys) {
    if (!is_exploring(*survey.run) || !survey.run->is_schedulable()) continue;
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

void Scheduler::assign_programs(const RunSurveyMap& surveys, const RoundContext& context,
                                bool allow_preemption) {
  PlacementProblem problem;
  std::vector<const ProgramState*> programs;
  std::map<const ProgramState*, size_t> program_indexes;
  const bool has_failing_link = std::ranges::any_of(workers_.get_workers(), [](const auto& entry) {
    return entry.second.accepts_work() && !entry.second.reaches_all_owners;
  });
  std::set<size_t> disconnected_program_indexes;
  for (const auto& [run_id, run_survey] : surveys) {
    if (!is_exploring(*run_survey.run)) continue;
    PlacementRun run = describe_run(run_survey.run->get_info(), slot_count_);
    for (const ProgramSurvey& survey : run_survey.programs) {
      if (survey.program->is_finished) {
        run.finished_core_ms += survey.program->service_core_ms;
        continue;
      }
      program_indexes[survey.program] = programs.size();
      programs.push_back(survey.program);
      problem.programs.push_back(describe_program(survey, problem.runs.size(), context));
      if (has_failing_link &&
          exclude_partly_connected_workers(survey, workers_.get_workers(),
                                           problem.programs.back().excluded_workers)) {
        disconnected_program_indexes.insert(programs.size() - 1);
      }
    }
    problem.runs.push_back(run);
  }
  const auto find_program_index = [&](const v1::ProgramReference& reference) {
    const auto entry = program_indexes.find(find_program(runs_, reference));
    return entry == program_indexes.end() ? std::nullopt : std::optional(entry->second);
  };

  const v1::AssignCommand no_assignment;
  std::vector<SlotHandle> slots;
  for (auto& [name, worker] : workers_.get_workers()) {
    for (int index = 0; index < worker.get_heartbeat().slots_size(); ++index) {
      const SlotHandle slot{&worker, static_cast<uint32_t>(index)};
      const v1::SlotReport& report = slot.get_report();
      std::optional<size_t> program_index = find_program_index(report.program());
      if (program_index && report.is_idle() &&
          disconnected_program_indexes.contains(*program_index)) {
        program_index.reset();
      }
      const bool is_assigned = program_index.has_value();
      if (worker.accepts_work()) {
        const SlotHistory& history = worker.get_slot_history(index);
        slots.push_back(slot);
        problem.slots.push_back(
            {name, program_index, report.is_idle(), is_assigned && report.is_warm(),
             worker.accepts_commands() && !(is_assigned && report.is_seeking()),
             find_program_index(history.primary_program), history.has_served_other_run});
      } else if (worker.is_drained || !is_assigned) {
        assign_slot(slot, no_assignment, context.now_ms);
      }
    }
  }

  place_slots(problem, allow_preemption);
  for (size_t index = 0; index < slots.size(); ++index) {
    const std::optional<size_t> target = problem.slots[index].program_index;
    assign_slot(slots[index], target ? programs[*target]->get_assignment() : no_assignment,
                context.now_ms);
  }
}

}  // namespace heddle
