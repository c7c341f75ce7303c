#include "cluster/coordinator/result_checker.h"

#include <algorithm>

#include "base/log.h"
#include "storage/verifier/overlap.h"

namespace heddle {

VerifierObserver ResultChecker::make_observer() {
  if (run_.options.sample) return {};
  return {std::bind_front(&ResultChecker::add_chunk, this),
          std::bind_front(&ResultChecker::add_conflict, this)};
}

void ResultChecker::add_chunk(const ChunkSummary& summary) {
  const auto& [scope, range, record_count, cost] = summary.header;
  const double busy_ms = static_cast<double>(cost.busy_time_us) / 1000;
  if (cost.timing.is_check) {
    stored_cost_ms_ += busy_ms;
    return;
  }
  budget_ms_ += kTuning.checks.time_share * busy_ms;
  const bool is_baseline_copy = cost.timing.end_unix_time_ms == 0;
  if (scope.kind != ChunkKind::kCoverage || is_baseline_copy || range.empty() ||
      !summary.records.blocked_prefixes.empty()) {
    return;
  }
  const CheckedRange checked{scope.program_index, make_pass_id(scope.max_switches, scope.pass),
                             range};
  const bool is_large = record_count >= kTuning.checks.min_sampled_record_count;
  WorkerChecks& worker = checks_by_worker_[cost.timing.worker_name];
  if (!worker.unchecked_range || 2 * record_count >= worker.record_count) {
    worker.unchecked_range = checked;
    worker.record_count = record_count;
  }
  if (sampled_ranges_.size() < kTuning.checks.sampled_range_count) {
    sampled_ranges_.push_back(checked);
  } else if (is_large) {
    const uint64_t index = random_() % (sampled_ranges_.size() + sampled_chunk_count_++);
    if (index < sampled_ranges_.size()) sampled_ranges_[index] = checked;
  }
}

void ResultChecker::add_conflict(uint32_t program_index, PassId pass,
                                 const RecordConflict& conflict) {
  if (conflicts_.size() >= kTuning.checks.max_queued_conflict_count ||
      !std::ranges::all_of(conflict.worker_names,
                           std::bind_front(&ResultChecker::is_trusted, this)) ||
      ++conflict_counts_[program_index] > kTuning.checks.max_conflicts_per_program) {
    return;
  }
  conflicts_.push_back({{program_index, pass, conflict.range},
                        {conflict.worker_names.begin(), conflict.worker_names.end()}});
}

bool ResultChecker::is_trusted(const std::string& worker_name) const {
  return !faulty_workers_.contains(worker_name) &&
         std::ranges::count(run_.faulty_workers, worker_name) == 0 &&
         std::ranges::count(run_.excluded_workers, worker_name) == 0;
}

const std::string* ResultChecker::find_unrecorded_worker() const {
  for (const std::string& name : faulty_workers_) {
    if (std::ranges::count(run_.faulty_workers, name) == 0) return &name;
  }
  return nullptr;
}

void ResultChecker::record_report(const v1::CheckReport& report) {
  const auto entry = running_checks_.extract(report.check_id());
  if (!entry) return;
  const RunningCheck& check = entry.mapped();
  const double busy_ms = static_cast<double>(report.busy_time_us()) / 1000;
  if (!check.trial_index) {
    if (report.busy_time_us() == 0) return;
    cost_ms_ += busy_ms - check.reserved_ms;
    return;
  }
  trial_cost_ms_ += busy_ms;
  trial_reports_[*check.trial_index].record_hashes.assign(report.record_hashes().begin(),
                                                          report.record_hashes().end());
  if (--missing_report_count_ == 0) finish_trial();
}

void ResultChecker::plan_checks(WorkerRegistry& workers, const RoundContext& context,
                                bool is_periodic) {
  for (auto next = running_checks_.begin(); next != running_checks_.end();) {
    const auto& [check_id, check] = *next++;
    // A worker lists a check until the heartbeat with its report, unless the command was lost.
    const auto worker = workers.get_workers().find(check.worker_name);
    if (worker != workers.get_workers().end() && worker->second.is_live &&
        std::ranges::count(worker->second.get_heartbeat().check_ids(), check_id) > 0 &&
        context.age_ms - check.start_age_ms < kTuning.checks.report_timeout_ms) {
      continue;
    }
    v1::CheckReport failure;
    failure.set_check_id(check_id);
    record_report(failure);
  }
  plan_trial(workers, context);
  if (is_periodic) plan_regular_check(workers, context);
}

void ResultChecker::send_check(WorkerState& worker, const CheckedRange& range, RunningCheck check,
                               bool stores_records, const RoundContext& context) {
  const ProgramState& program = programs_[range.program_index];
  v1::HeartbeatResponse commands;
  v1::CheckCommand& command = *commands.add_checks();
  command.set_check_id(context.loop.generate_random_number());
  *command.mutable_assignment() = program.get_assignment();
  (*command.mutable_lease() = program.make_lease(range.pass, range.range)).set_is_check(true);
  command.set_is_trial(check.trial_index.has_value());
  command.set_stores_records(stores_records);
  command.set_time_limit_ms(static_cast<int64_t>(check.time_limit_ms));
  check.worker_name = worker.get_name();
  check.start_age_ms = context.age_ms;
  running_checks_[command.check_id()] = check;
  worker.add_commands(std::move(commands), context.now_ms);
}

std::pair<WorkerState*, bool> ResultChecker::choose_checker(WorkerRegistry& workers,
                                                            const std::string& author_name,
                                                            uint32_t program_index) {
  WorkerState* checker = nullptr;
  std::pair<bool, uint32_t> best_key;
  for (auto& [name, worker] : workers.get_workers()) {
    if (name == author_name || !worker.accepts_work() || !worker.accepts_commands() ||
        !is_trusted(name))
      continue;
    for (const v1::SlotReport& slot : worker.get_heartbeat().slots()) {
      if (slot.program().run_id() != run_.run_id) continue;
      const bool is_warm = slot.program().program_index() == program_index && slot.is_warm();
      const std::pair key(!is_warm, checks_by_worker_[name].check_count);
      if (checker != nullptr && key >= best_key) continue;
      checker = &worker;
      best_key = key;
    }
  }
  return {checker, !best_key.first};
}

// The least checked workers are compared.
void ResultChecker::plan_regular_check(WorkerRegistry& workers, const RoundContext& context) {
  const SchedulingTuning::Checks& tuning = kTuning.checks;
  cost_ms_ = std::max(cost_ms_, stored_cost_ms_);
  if (cost_ms_ + tuning.min_duration_ms > budget_ms_ ||
      running_checks_.size() >= tuning.max_running_count)
    return;
  std::pair<const std::string, WorkerChecks>* author = nullptr;
  for (auto& entry : checks_by_worker_) {
    if (entry.second.unchecked_range && is_trusted(entry.first) &&
        (author == nullptr || entry.second.check_count < author->second.check_count)) {
      author = &entry;
    }
  }
  if (author == nullptr) return;
  const CheckedRange range = *author->second.unchecked_range;
  const ProgramState& program = programs_[range.program_index];
  const auto [checker, is_warm] = choose_checker(workers, author->first, range.program_index);
  if (checker == nullptr) {
    author->second.unchecked_range.reset();
    return;
  }
  const double startup_ms = is_warm ? 0 : static_cast<double>(program.startup_ms);
  // Early checks are short, so that a short run checks every worker too.
  const double useful_ms = std::min(kCheckedScheduleCount * program.schedule_time_ms,
                                    budget_ms_ / static_cast<double>(2 * checks_by_worker_.size()));
  const double time_limit_ms =
      std::clamp(std::max(startup_ms, useful_ms), tuning.min_duration_ms, tuning.max_duration_ms);
  const RunningCheck check{.time_limit_ms = time_limit_ms,
                           .reserved_ms = startup_ms + time_limit_ms};
  if (cost_ms_ + check.reserved_ms > budget_ms_) return;
  author->second.unchecked_range.reset();
  ++author->second.check_count;
  ++checks_by_worker_[checker->get_name()].check_count;
  cost_ms_ += check.reserved_ms;
  send_check(*checker, range, check, /*stores_records=*/true, context);
}

void ResultChecker::plan_trial(WorkerRegistry& workers, const RoundContext& context) {
  while (missing_report_count_ == 0 && is_investigating()) {
    if (investigation_) {
      if (start_trial(workers, context)) return;
      investigation_.reset();
      continue;
    }
    Conflict conflict = std::move(conflicts_.front());
    conflicts_.pop_front();
    if (trial_cost_ms_ < kTuning.checks.trial_budget_ms + budget_ms_ &&
        !nondeterministic_indexes_.contains(conflict.range.program_index) &&
        std::ranges::all_of(conflict.worker_names,
                            std::bind_front(&ResultChecker::is_trusted, this))) {
      investigation_.emplace(std::move(conflict.range), std::move(conflict.worker_names));
    }
  }
}

std::optional<CheckedRange> ResultChecker::choose_trial_range() {
  if (investigation_->get_next_range()) return investigation_->get_next_range();
  std::vector<const CheckedRange*> ranges;
  for (const CheckedRange& range : sampled_ranges_) {
    if (investigation_->accepts_program(range.program_index) &&
        !nondeterministic_indexes_.contains(range.program_index)) {
      ranges.push_back(&range);
    }
  }
  if (ranges.empty()) return std::nullopt;
  // Of two, the program with the faster schedules compares more records.
  const CheckedRange& first = *ranges[random_() % ranges.size()];
  const CheckedRange& second = *ranges[random_() % ranges.size()];
  return programs_[first.program_index].schedule_time_ms <=
                 programs_[second.program_index].schedule_time_ms
             ? first
             : second;
}

// Only the first trial stores the third worker's records. Those of a suspect would exclude further
// subtrees from the coverage.
bool ResultChecker::start_trial(WorkerRegistry& workers, const RoundContext& context) {
  std::vector<WorkerState*> participants;
  std::vector<WorkerState*> others;
  for (auto& [name, worker] : workers.get_workers()) {
    if (!worker.accepts_work() || !worker.is_commandable || !is_trusted(name)) continue;
    (investigation_->get_suspects().contains(name) ? participants : others).push_back(&worker);
  }
  const size_t suspect_count = participants.size();
  if (suspect_count == 0 || suspect_count + others.size() < trial_reports_.size()) return false;
  while (participants.size() < trial_reports_.size()) {
    std::swap(others[random_() % others.size()], others.back());
    participants.push_back(others.back());
    others.pop_back();
  }
  // A worker whose heartbeat has just been answered sends the next one at once.
  if (!std::ranges::all_of(participants, &WorkerState::accepts_commands)) return true;
  const std::optional<CheckedRange> range = choose_trial_range();
  if (!range) return false;
  trial_range_ = *range;
  missing_report_count_ = participants.size();
  for (size_t index = 0; index < participants.size(); ++index) {
    trial_reports_[index] = {participants[index]->get_name()};
    send_check(*participants[index], trial_range_,
               {.time_limit_ms = kTuning.checks.trial_duration_ms, .trial_index = index},
               /*stores_records=*/index >= suspect_count && investigation_->is_first_trial(),
               context);
  }
  return true;
}

void ResultChecker::finish_trial() {
  if (!investigation_->record_trial(trial_range_, trial_reports_)) {
    nondeterministic_indexes_.insert(trial_range_.program_index);
  }
  if (investigation_->has_found_fault()) {
    const std::string& name = *investigation_->get_suspects().begin();
    log_warning("a worker computes wrong records", {{"run", run_.run_id}, {"worker", name}});
    faulty_workers_.insert(name);
    conflict_counts_.clear();  // Its conflicts may have displaced those of another.
  }
  if (investigation_->has_found_fault() || investigation_->is_abandoned()) investigation_.reset();
}

}  // namespace heddle
