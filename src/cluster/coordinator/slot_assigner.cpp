#include "cluster/coordinator/slot_assigner.h"

#include <algorithm>

namespace heddle {
namespace {

PlacementRun describe_run(const RunInfo& run, uint32_t slot_count) {
  PlacementRun description{.priority = run.options.priority,
                           .max_slots = run.options.max_slots,
                           .team_name = run.team_name};
  if (run.options.deadline_ms) {  // Every program is to get a turn in the first half of the time.
    description.time_slice_ms = std::clamp(
        *run.options.deadline_ms * slot_count / static_cast<int64_t>(count_programs(run)) / 2,
        kTuning.placement.min_time_slice_ms, kTuning.placement.max_time_slice_ms);
  }
  return description;
}

PlacementProgram describe_program(const ProgramSnapshot& snapshot, const RoundContext& context) {
  const ProgramState& program = *snapshot.program;
  PlacementProgram description{.demand = program.busy_slot_count,
                               .service_core_ms = program.service_core_ms,
                               .startup_ms = program.startup_ms,
                               .excluded_workers = snapshot.failing_workers,
                               .rank = program.get_plan().rank,
                               .order_ms = program.get_plan().order_ms};
  if (program.get_plan().is_unit_a_length) {
    description.remaining_core_ms = program.get_plan().unit_core_ms;
  } else if (const auto work = program.estimate_remaining_work()) {
    description.remaining_core_ms = work->core_ms;
  }

  uint64_t retry_count = 0;
  for (const PassSnapshot& pass : snapshot.open_passes) {
    description.demand +=
        pass.count_spare_pieces(std::max(context.min_piece_ms, program.startup_ms));
    retry_count += std::ranges::count_if(pass.free_ranges, &FreeRange::is_retry);
  }
  const bool has_only_retries =
      retry_count > 0 && retry_count + program.busy_slot_count == description.demand;
  if (!has_only_retries) {
    // Idle slots stay while the demand is about to grow.
    if (snapshot.awaits_estimate ||
        (!snapshot.is_last_pass_open() && !program.is_finished && description.demand == 0)) {
      description.demand = std::max<uint64_t>(description.demand, snapshot.slots.size());
    }
    return description;
  }
  // Only a slot of a worker that has not tried the first blocked range is of use.
  const PassSnapshot& pass = *std::ranges::find_if(
      snapshot.open_passes, [](const PassSnapshot& open) { return !open.free_ranges.empty(); });
  description.excluded_workers.merge(
      program.retries.list_attempting_workers(pass.pass, pass.free_ranges.front().range));
  return description;
}

// Only a partition's owner grants its ranges, so a program needs one slot on a worker that reaches
// all owners. Until it has one, this excludes the other workers, unless no such worker can run it.
// Returns whether it has excluded them.
bool exclude_partly_connected_workers(const ProgramSnapshot& snapshot,
                                      const std::map<std::string, WorkerState>& workers,
                                      std::set<std::string>& excluded_names) {
  const auto is_connected = [](const SlotHandle& slot) { return slot.worker->reaches_all_owners; };
  const auto is_candidate = [&](const auto& entry) {
    return entry.second.accepts_work() && entry.second.reaches_all_owners &&
           !excluded_names.contains(entry.first);
  };
  if (std::ranges::any_of(snapshot.slots, is_connected) ||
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
       slot.get_report().deepening_limit() == assignment.deepening_limit() &&
       slot.get_report().interleaves_samples() == assignment.interleaves_samples())) {
    return;
  }
  v1::HeartbeatResponse commands;
  (*commands.add_assignments() = assignment).set_slot_index(slot.slot_index);
  slot.worker->add_commands(std::move(commands), now_ms);
}

}  // namespace

SlotAssigner::SlotAssigner(WorkerRegistry& workers, const RoundContext& context)
    : workers_(workers),
      context_(context),
      has_failing_link_(std::ranges::any_of(workers.get_workers(), [](const auto& entry) {
        return entry.second.accepts_work() && !entry.second.reaches_all_owners;
      })) {}

void SlotAssigner::assign_slots(const RunSnapshotMap& snapshots, bool allow_preemption) {
  for (const auto& [run_id, snapshot] : snapshots) {
    if (snapshot.run->is_exploring()) add_run(snapshot);
  }
  for (auto& [name, worker] : workers_.get_workers()) {
    for (int index = 0; index < worker.get_heartbeat().slots_size(); ++index) {
      add_slot({&worker, static_cast<uint32_t>(index)});
    }
  }
  place_slots(problem_, allow_preemption);
  for (size_t index = 0; index < slots_.size(); ++index) {
    const std::optional<size_t> target = problem_.slots[index].program_index;
    assign_slot(slots_[index],
                target ? *assignments_[*target] : v1::AssignCommand::default_instance(),
                context_.now_ms);
  }
}

void SlotAssigner::add_run(const RunSnapshot& run_snapshot) {
  ActiveRun& run = *run_snapshot.run;
  PlacementRun description = describe_run(run.get_info(), context_.slot_count);
  description.other_service_core_ms = run.service_core_ms;
  uint32_t batch_rank = kLastRank;
  if (run_snapshot.is_evaluated) {
    BatchPlanner& batches = run.get_batch_planner();
    if (auto demand = batches.describe_demand(run_snapshot.batch_slots, context_)) {
      batch_rank = demand->rank;
      const std::vector<std::string>& excluded_workers = run.get_info().excluded_workers;
      demand->excluded_workers.insert(excluded_workers.begin(), excluded_workers.end());
      add_program(batches.get_assignment(), std::move(*demand));
    }
  }
  for (const auto& [index, snapshot] : run_snapshot.programs) {
    if (snapshot.program->is_finished || !snapshot.accepts_slots) continue;
    PlacementProgram program = describe_program(snapshot, context_);
    description.other_service_core_ms -= program.service_core_ms;
    // The units of batches are the cheapest of their rank.
    if (program.rank >= batch_rank && program.rank < kLastRank) ++program.rank;
    if (has_failing_link_ && exclude_partly_connected_workers(snapshot, workers_.get_workers(),
                                                              program.excluded_workers)) {
      disconnected_indexes_.insert(assignments_.size());
    }
    add_program(snapshot.program->get_assignment(), std::move(program));
  }
  problem_.runs.push_back(description);
}

void SlotAssigner::add_program(const v1::AssignCommand& assignment, PlacementProgram description) {
  const v1::ProgramReference& reference = assignment.program();
  problem_indexes_[{reference.run_id(), reference.generation(), reference.program_index()}] =
      assignments_.size();
  assignments_.push_back(&assignment);
  description.run_index = problem_.runs.size();
  problem_.programs.push_back(std::move(description));
}

std::optional<size_t> SlotAssigner::find_problem_index(
    const v1::ProgramReference& reference) const {
  const auto entry = problem_indexes_.find(
      {reference.run_id(), reference.generation(), reference.program_index()});
  return entry == problem_indexes_.end() ? std::nullopt : std::optional(entry->second);
}

void SlotAssigner::add_slot(const SlotHandle& slot) {
  const WorkerState& worker = *slot.worker;
  const v1::SlotReport& report = slot.get_report();
  std::optional<size_t> problem_index = find_problem_index(report.program());
  if (problem_index && report.is_idle() && disconnected_indexes_.contains(*problem_index)) {
    problem_index.reset();
  }
  const bool is_assigned = problem_index.has_value();
  if (worker.accepts_work()) {
    const SlotHistory& history = worker.get_slot_history(slot.slot_index);
    slots_.push_back(slot);
    problem_.slots.push_back(
        {worker.get_name(), problem_index, report.is_idle(), is_assigned && report.is_warm(),
         worker.accepts_commands() && !(is_assigned && report.is_seeking()),
         find_problem_index(history.primary_program), history.has_served_other_run});
  } else if (worker.is_drained || !is_assigned) {
    assign_slot(slot, v1::AssignCommand::default_instance(), context_.now_ms);
  }
}

}  // namespace heddle
