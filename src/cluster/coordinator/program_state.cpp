#include "cluster/coordinator/program_state.h"

#include <algorithm>
#include <cmath>

namespace heddle {
namespace {

constexpr double kProbeErrorFactor = 1.2;
constexpr int64_t kWorkerExclusionMs = 60'000;
constexpr int64_t kFirstRetryDelayMs = 1'000;
// Each failed lease stores a chunk, so a costly round of attempts is repeated less often.
constexpr int64_t kRetryDelayPerFailureMs = 100;
// If this many workers fail and none runs any schedule, the program is at fault.
constexpr size_t kMaxFailingWorkersWithoutSuccess = 8;

// The tree is unknown when the partitions are fixed, so the first forced switch selects the
// partition, by a geometric series of steps. Skew is harmless: any slot may work in any partition.
std::vector<Prefix> make_partition_keys(size_t partition_count) {
  constexpr double kHighestStep = 512;
  constexpr double kLowestStep = 8;
  std::vector<Prefix> keys(1);
  for (size_t index = 1; index < partition_count; ++index) {
    const double exponent = static_cast<double>(index) / static_cast<double>(partition_count);
    keys.push_back({{static_cast<uint32_t>(std::lround(
                         kHighestStep * std::pow(kLowestStep / kHighestStep, exponent))),
                     0}});
  }
  keys.push_back(get_end_key());
  return keys;
}

std::vector<Prefix> make_sample_partition_keys(size_t partition_count, uint64_t sample_count) {
  std::vector<Prefix> keys;
  for (size_t index = 0; index <= partition_count; ++index) {
    keys.push_back(make_sample_key(sample_count * index / partition_count));
  }
  return keys;
}

}  // namespace

ProgramState::ProgramState(const RunInfo& run, uint32_t program_index, const RunVerifier& verifier,
                           size_t coordinator_count)
    : verifier_(verifier),
      limits_(run.programs[program_index].limits),
      sample_(run.options.sample) {
  v1::ProgramReference& reference = *assignment_.mutable_program();
  reference.set_run_id(run.run_id);
  reference.set_generation(run.generation);
  reference.set_program_index(program_index);
  assignment_.set_manifest_id(run.programs[program_index].manifest_id);
  assignment_.set_bound(limits_.bound);
  if (limits_.max_switches) assignment_.set_max_switches(*limits_.max_switches);
  assignment_.set_use_replay_executor(run.options.use_replay_executor);

  const size_t partition_count = coordinator_count <= 1 ? 1 : 2 * coordinator_count;
  if (sample_) {
    assignment_.set_sample_depth(sample_->depth);
    assignment_.set_sample_seed(sample_->first_seed);
    partition_keys_ = make_sample_partition_keys(partition_count, sample_->sample_count);
  } else {
    partition_keys_ = make_partition_keys(partition_count);
  }
  passes.resize(sample_ ? 1 : limits_.bound + 1);
}

const PassCoverage& ProgramState::get_coverage(uint32_t pass) const {
  return verifier_.get_coverage(assignment_.program().program_index(), pass);
}

uint64_t ProgramState::get_stored_count() const {
  uint64_t count = 0;
  for (uint32_t pass = 0; pass < passes.size(); ++pass) count += get_coverage(pass).schedule_count;
  return count;
}

uint64_t ProgramState::get_partition_number(const Prefix& key) const {
  return assignment_.program().program_index() +
         (std::ranges::upper_bound(partition_keys_, key) - partition_keys_.begin());
}

void ProgramState::record_acknowledged_lease(const std::string& worker_name,
                                             const v1::LeaseReport& lease, int64_t now_ms) {
  if (lease.pass() >= passes.size()) return;
  PassState& pass = passes[lease.pass()];
  const KeyRange range = decode_range(lease.range());
  pass.claimed.insert(range);
  has_executed_schedule_ |= lease.executed_count() > 0;
  if (lease.blocked_count() == 0) return;

  pass.attempts_by_worker[worker_name].insert(range);
  pass.transient_failure_count += lease.has_transient_failure();
  if (lease.executed_count() == 0 || (lease.blocked_count() >= kMaxBlockedPerLease &&
                                      lease.executed_count() < 10 * kMaxBlockedPerLease)) {
    failure_times_ms_[worker_name] = now_ms;
  }
}

void ProgramState::record_released_pieces(const v1::ReleasedPieces& pieces) {
  if (pieces.pass() >= passes.size()) return;
  for (int index = 0; index < std::min(pieces.begin_keys_size(), pieces.durations_ms_size());
       ++index) {
    passes[pieces.pass()].piece_durations_ms[decode_key(pieces.begin_keys(index))] =
        std::clamp<int64_t>(pieces.durations_ms(index), 0, kMaxRangeDurationMs);
  }
}

void ProgramState::record_estimate(const v1::EstimateReport& report) {
  if (report.levels().empty()) return;
  tree_estimate_ = {.core_seconds_per_schedule = report.core_seconds_per_schedule(),
                    .is_lower_bound = report.is_lower_bound()};
  for (const auto& level : report.levels()) {
    tree_estimate_->counts.emplace_back(level.counts().begin(), level.counts().end());
  }
}

void ProgramState::begin_refresh() {
  for (PassState& pass : passes) {
    if (pass.claimed.empty()) continue;
    for (const KeyRange& range : pass.claimed.get_ranges())
      pass.claimed_before_refresh.insert(range);
    pass.claimed = {};
  }
}

void ProgramState::finish_refresh() {
  for (uint32_t index = 0; index < passes.size(); ++index) {
    passes[index].claimed_before_refresh = {};
    std::erase_if(passes[index].piece_durations_ms, [&](const auto& entry) {
      return get_coverage(index).covered.contains(entry.first);
    });
  }
}

std::set<std::string> ProgramState::list_failing_workers(const RetryCandidates& candidates,
                                                         int64_t now_ms) const {
  std::set<std::string> failing_names;
  for (const auto& [name, time_ms] : failure_times_ms_) {
    if (now_ms - time_ms < kWorkerExclusionMs && std::ranges::count(candidates.names, name) > 0) {
      failing_names.insert(name);
    }
  }
  const size_t max_failing_count = std::clamp(candidates.live_count, kMaxWorkersPerBlockedSchedule,
                                              kMaxFailingWorkersWithoutSuccess);
  if (failing_names.size() == candidates.names.size() ||
      (!has_executed_schedule_ && failure_times_ms_.size() >= max_failing_count)) {
    failing_names.clear();
  }
  return failing_names;
}

bool ProgramState::retry_abandoned_ranges() {
  int64_t failure_count = 0;
  for (const PassState& pass : passes) {
    if (!pass.abandoned.empty()) failure_count += pass.transient_failure_count;
  }
  if (failure_count == 0) return false;
  const uint64_t stored_count = get_stored_count();
  if (!retry_period_ || stored_count > retry_period_->stored_count) {
    retry_period_ = RetryPeriod{stored_count, age_ms};
  }
  int64_t& last_retry_ms = retry_period_->last_retry_ms;
  if (last_retry_ms >= kRetryPeriodMs) return false;
  const int64_t elapsed_ms = age_ms - retry_period_->start_age_ms;
  const int64_t delay_ms =
      std::max({kFirstRetryDelayMs, last_retry_ms, failure_count * kRetryDelayPerFailureMs});
  if (elapsed_ms < std::min(last_retry_ms + delay_ms, kRetryPeriodMs)) return true;

  last_retry_ms = elapsed_ms;
  for (PassState& pass : passes) {
    if (pass.transient_failure_count == 0) continue;
    pass.attempts_by_worker.clear();
    pass.abandoned = {};
    pass.transient_failure_count = 0;
  }
  return true;
}

// The leases' estimates are coarse but shrink with the remainder; the probes' error is a fixed
// fraction of the whole tree. So the first is limited to the error interval of the second.
std::optional<WorkEstimate> ProgramState::estimate_remaining_work() const {
  if (is_finished) return WorkEstimate{};
  if (schedule_time_ms == 0) return std::nullopt;
  const auto stored_count = static_cast<double>(get_stored_count());
  const double total_count = tree_estimate_ ? tree_estimate_->get_schedule_count(limits_) : 0;
  double count = 0;
  if (sample_) {
    count = std::max(0.0, sample_->sample_count - stored_count);
  } else if (leased_remaining_ms) {
    count = std::max(*leased_remaining_ms / schedule_time_ms,
                     total_count / kProbeErrorFactor - stored_count);
    if (total_count > stored_count && !tree_estimate_->is_lower_bound) {
      count = std::min(count, total_count * kProbeErrorFactor - stored_count);
    }
  } else if (total_count > stored_count) {
    count = total_count - stored_count;
  } else {
    return std::nullopt;
  }
  return WorkEstimate{count, count * schedule_time_ms};
}

}  // namespace heddle
