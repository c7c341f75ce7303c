#include "simulation/run_history.h"

#include <algorithm>

#include "simulation/violation.h"

namespace heddle {
namespace {

std::set<Prefix> get_flagged_prefixes(const ProgramResult& result) {
  std::set<Prefix> prefixes;
  for (const DivergedPrefix& diverged : result.divergences) prefixes.insert(diverged.prefix);
  return prefixes;
}

}  // namespace

RunHistory::RunHistory(std::string run_id, std::vector<SimulatedProgram> programs,
                       RunOptions options, LedgerHistory& ledger)
    : run_id_(std::move(run_id)),
      programs_(std::move(programs)),
      options_(std::move(options)),
      ledger_(ledger),
      reported_counts_(programs_.size()) {
  for (const SimulatedProgram& program : programs_) {
    TreeLimits limits{kMaxSimulatedBound};
    if (program.limits.max_switches) limits.max_switches = kMaxSimulatedSwitches;
    expected_records_.push_back(enumerate_synthetic_records(program.model, limits));
  }
}

PromiseChecker RunHistory::make_checker(const RunReport& report, uint32_t program_index) {
  return {expected_records_[program_index], report.run.programs[program_index].limits,
          ledger_.get_records(run_id_, program_index), required_acknowledgement_count_};
}

void RunHistory::check_report(const RunReport& report, bool is_exact,
                              uint64_t acknowledgement_count) {
  check_generation(report.run);
  if (report.run.phase == RunPhase::kExploring) {
    check_promise("cancel", !is_cancel_confirmed || has_unconfirmed_resume,
                  "run {} explores after a confirmed cancel", run_id_);
    required_acknowledgement_count_ = acknowledgement_count;
  }
  is_exact |= report.run.is_sealed();
  for (uint32_t index = 0; index < programs_.size(); ++index) {
    const ProgramResult& result = report.result.programs.at(index);
    if (is_sampling()) {
      check_sample_result(report, index);
    } else if (is_exact) {
      make_checker(report, index).check_exact_result(result);
    } else {
      make_checker(report, index).check_result(result);
    }
    for (const BugGroup& bug : result.sampled_bugs) {
      check_bug_reproduces(bug, compute_synthetic_record(programs_[index].model, bug.prefix));
      check_promise("P4",
                    std::ranges::none_of(result.bugs,
                                         [&](const BugGroup& covered) {
                                           return covered.kind == bug.kind &&
                                                  covered.location == bug.location;
                                         }),
                    "the bug at {} is listed as covered and as sampled", bug.location);
    }
    const uint64_t count = result.schedule_count + result.sample_count;
    if (result.divergence_count <= kMaxListedDivergences) {
      check_count_never_falls(index, get_flagged_prefixes(result), count);
    }
    record_count(index, get_flagged_prefixes(result), count);
  }
  check_promise("P3",
                !report.run.is_sealed() ||
                    report.run.seal.is_complete ==
                        std::ranges::all_of(report.result.programs, &ProgramResult::is_complete),
                "the status of run {} contradicts those of its programs", run_id_);
  if (report.run.is_sealed()) check_stop_reason(report);
}

void RunHistory::check_sample_result(const RunReport& report, uint32_t program_index) const {
  const ProgramResult& result = report.result.programs[program_index];
  check_promise("P3", !result.is_complete && result.schedule_count == 0,
                "samples of run {} count as coverage", run_id_);
  check_promise("P2", result.sample_count <= options_.sample->sample_count,
                "run {} counts {} of {} samples", run_id_, result.sample_count,
                options_.sample->sample_count);
  for (const BugGroup& bug : result.bugs) {
    check_bug_reproduces(bug, compute_synthetic_record(programs_[program_index].model, bug.prefix));
  }
}

void RunHistory::check_final_samples(
    const RunReport& report, uint32_t program_index,
    const std::function<bool(const Prefix&)>& is_unrunnable) const {
  SyntheticExecutor executor(programs_[program_index].model);
  uint64_t expected_count = 0;
  bool has_divergence = false;
  for (uint32_t index = 0; index < options_.sample->sample_count; ++index) {
    const Record record =
        executor.sample_schedule(options_.sample->first_seed + index, options_.sample->depth)
            .record;
    if (is_unrunnable(record.prefix)) continue;
    has_divergence |= record.divergence.has_value();
    if (!record.divergence) ++expected_count;
  }
  const ProgramResult& result = report.result.programs[program_index];
  check_promise("liveness", result.sample_count == expected_count,
                "run {} ends with {} samples; expected {}", run_id_, result.sample_count,
                expected_count);
  check_promise("P4", has_divergence == (result.divergence_count > 0),
                "run {} reports {} diverged samples", run_id_, result.divergence_count);
}

// A count may be below an earlier one only if its answer flags a prefix that the earlier one did
// not.
void RunHistory::check_count_never_falls(uint32_t program_index,
                                         const std::set<Prefix>& flagged_prefixes,
                                         uint64_t count) const {
  for (const auto& [earlier_prefixes, earlier_count] : reported_counts_[program_index]) {
    check_promise(
        "monotonic count",
        count >= earlier_count || !std::ranges::includes(earlier_prefixes, flagged_prefixes),
        "the count of program {} of run {} fell from {} to {}", program_index, run_id_,
        earlier_count, count);
  }
}

void RunHistory::record_count(uint32_t program_index, const std::set<Prefix>& flagged_prefixes,
                              uint64_t count) {
  uint64_t& highest_count = reported_counts_[program_index][flagged_prefixes];
  highest_count = std::max(highest_count, count);
}

// A listing of schedules flags nothing, so it may be shorter if storage has a divergence that
// `report` did not flag.
void RunHistory::check_listed_count(const RunReport& report, uint32_t program_index,
                                    std::string_view listing) {
  const uint64_t count = std::ranges::count(listing, '\n');
  std::set<Prefix> diverged_prefixes;
  for (const auto& [prefix, copies] : ledger_.get_records(run_id_, program_index)) {
    if (copies.size() > 1 || copies.front().record.divergence) diverged_prefixes.insert(prefix);
  }
  check_count_never_falls(program_index, diverged_prefixes, count);
  record_count(program_index, get_flagged_prefixes(report.result.programs[program_index]), count);
}

void RunHistory::check_schedule_listing(const RunReport& report, uint32_t program_index,
                                        std::string_view listing) {
  make_checker(report, program_index).check_schedule_listing(listing);
}

void RunHistory::check_sealed_listings(const RunReport& report, uint32_t program_index,
                                       const SealedListings& listings) {
  make_checker(report, program_index)
      .check_sealed_result(report.result.programs[program_index], listings);
}

void RunHistory::check_generation(const RunInfo& run) {
  const std::optional<RunInfo> previous = std::exchange(previous_run_, run);
  if (!previous || run.generation > previous->generation) return;
  check_promise("invariant 4", run.generation == previous->generation,
                "the generation of run {} fell to {}", run_id_, run.generation);
  check_promise(
      "invariant 4",
      !previous->is_sealed() || (run.is_sealed() && run.seal.result_id == previous->seal.result_id),
      "the sealed generation {} of run {} changed", run.generation, run_id_);
}

void RunHistory::check_stop_reason(const RunReport& report) const {
  const StopReason reason = report.run.stop_reason;
  check_promise("liveness",
                reason == StopReason::kNone ||
                    (reason == StopReason::kCancelled && is_cancel_requested) ||
                    (reason == StopReason::kDeadline && options_.deadline_ms) ||
                    (reason == StopReason::kFailFast && options_.fail_fast),
                "run {} stopped without a request", run_id_);
}

bool RunHistory::has_unreported_conflict(const RunReport& report) {
  for (uint32_t index = 0; index < programs_.size(); ++index) {
    if (report.result.programs[index].divergence_count > 0) continue;
    for (const auto& [prefix, copies] : ledger_.get_records(run_id_, index)) {
      if (copies.size() > 1) return true;
    }
  }
  return false;
}

}  // namespace heddle
