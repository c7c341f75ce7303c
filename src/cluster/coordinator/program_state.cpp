#include "cluster/coordinator/program_state.h"

#include <algorithm>
#include <cmath>

#include "base/log.h"

namespace heddle {
namespace {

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

ProgramState::ProgramState(const RunInfo& run, const ProgramSpec& spec, uint32_t program_index,
                           const RunVerifier& verifier, size_t coordinator_count)
    : verifier_(verifier), work_{.limits = spec.limits}, sample_(run.options.sample) {
  v1::ProgramReference& reference = *assignment_.mutable_program();
  reference.set_run_id(run.run_id);
  reference.set_generation(run.generation);
  reference.set_program_index(program_index);
  assignment_.set_manifest_id(spec.manifest_id);
  assignment_.set_manifest_patch(spec.manifest_patch);
  assignment_.set_bound(work_.limits.bound);
  if (work_.limits.max_switches) assignment_.set_max_switches(*work_.limits.max_switches);
  assignment_.set_use_replay_executor(run.options.use_replay_executor);

  const size_t partition_count = coordinator_count <= 1 ? 1 : 2 * coordinator_count;
  if (sample_) {
    assignment_.set_sample_depth(sample_->depth);
    assignment_.set_sample_seed(sample_->first_seed);
    partition_keys_ = make_sample_partition_keys(partition_count, sample_->sample_count);
  } else {
    partition_keys_ = make_partition_keys(partition_count);
  }
  set_deepening_limit(0);
}

const PassCoverage& ProgramState::get_coverage(PassId pass) const {
  return verifier_.get_coverage(assignment_.program().program_index(), pass);
}

uint64_t ProgramState::get_stored_count() const {
  if (sample_) return get_coverage(planned_passes_.front()).schedule_count;
  return verifier_.get_length_progress(assignment_.program().program_index()).schedule_count;
}

std::vector<PassId> ProgramState::list_passes(uint32_t max_length) const {
  std::vector<PassId> pass_ids;
  const uint32_t bound = sample_ ? 0 : std::min(work_.limits.bound, max_length);
  for (uint32_t count = 0; count <= bound; ++count) pass_ids.push_back({max_length, count});
  return pass_ids;
}

uint64_t ProgramState::count_covered_schedules(uint32_t max_length) const {
  uint64_t count = 0;
  for (const PassId pass : list_passes(max_length)) count += get_coverage(pass).schedule_count;
  return count;
}

void ProgramState::set_deepening_limit(uint32_t limit) {
  if (limit == get_deepening_limit() && !planned_passes_.empty()) return;
  assignment_.set_deepening_limit(limit);
  work_.unswept_count.reset();
  planned_passes_.clear();
  const auto add_passes = [this](uint32_t max_length) {
    std::ranges::copy(list_passes(max_length), std::back_inserter(planned_passes_));
  };
  const uint32_t sweep_length = work_.limits.max_switches.value_or(kUnlimitedLength);
  for (uint32_t length = 1; length <= std::min(limit, kMaxDeepeningLimit) && length < sweep_length;
       ++length) {
    add_passes(length);
  }
  add_passes(sweep_length);
}

// A prediction from the root alone can be far too high, and a short prefix length 1 precedes
// the samples.
void ProgramState::set_plan(const ProgramPlan& plan) {
  plan_ = plan;
  has_new_plan_ = true;
  const bool is_certain =
      !plan.is_within_prediction_error || (work_.tree && work_.tree->executed_count > 0);
  const bool awaits_first_length = get_next_length() == 1 && plan.rank == 0 &&
                                   plan.unit_core_ms < kTuning.passes.min_sampled_first_length_ms;
  assignment_.set_interleaves_samples(plan.is_oversized && is_certain && !awaits_first_length);
}

void ProgramState::update_deepening_limit(double slot_count) {
  has_new_plan_ = false;
  const std::optional<WorkEstimate> work = estimate_remaining_work();
  if (!work) return;
  // A sweep that is half finished goes on: if the deadline cuts it, `resume` completes it soonest.
  const bool is_oversized =
      plan_.is_oversized && 2 * work_.swept_count < work->total_schedule_count;
  uint32_t limit = work_.choose_deepening_limit(get_deepening_limit(), is_oversized);
  if (plan_.is_unit_a_length && get_next_length() == 1) limit = std::max(limit, 1U);
  const bool is_increase = limit > get_deepening_limit();
  if (limit != get_deepening_limit() &&
      (!is_increase || work->core_ms > kTuning.passes.min_interrupted_sweep_ms * slot_count) &&
      deepening_backoff_.try_change(is_increase, active_time_ms)) {
    log_info("deepening limit changed", {{"run", assignment_.program().run_id()},
                                         {"program_index", assignment_.program().program_index()},
                                         {"limit", limit},
                                         {"is_oversized", is_oversized}});
    set_deepening_limit(limit);
  }
}

uint32_t ProgramState::get_min_length(PassId pass) const {
  const auto first = std::ranges::lower_bound(planned_passes_, PassId{pass.max_length, 0});
  return std::max(work_.counted_length,
                  first == planned_passes_.begin() ? 0 : std::prev(first)->max_length + 1);
}

uint64_t ProgramState::get_partition_number(const Prefix& key) const {
  return assignment_.program().program_index() +
         (std::ranges::upper_bound(partition_keys_, key) - partition_keys_.begin());
}

void PassState::record_continuation(const std::string& worker_name, const v1::LeaseReport& lease) {
  if (lease.blocked_count() > 0) return;
  Prefix key = decode_key(lease.range().end());
  if (uses_chains && key.size() == 1) {
    const auto [step, choice] = key.front();
    // A lease without a subtree has run only the root.
    if (lease.executed_count() < 2) return;
    if (step == 0 || choice.is_deviation() || choice.get_index() == 0) return;
    key = {{step - 1, Choice::from_code(choice.get_code() - 1)}};
  }
  slots_by_continuation[key] = {worker_name, lease.slot_index()};
}

void ProgramState::record_acknowledged_lease(const std::string& worker_name,
                                             const v1::LeaseReport& lease, int64_t now_ms) {
  PassState& pass = passes[get_pass_id(lease)];
  pass.claimed.insert(decode_range(lease.range()));
  pass.record_continuation(worker_name, lease);
  retries.record_lease(worker_name, lease, now_ms);
  is_batchable &= lease.blocked_count() == 0;
}

void ProgramState::record_batch_item(const std::string& worker_name,
                                     const v1::BatchItemReport& report, int64_t now_ms) {
  for (const v1::LeaseReport& lease : report.leases()) {
    record_acknowledged_lease(worker_name, lease, now_ms);
  }
  record_estimate(report.estimate());
  const int64_t busy_time_ms =
      std::clamp<int64_t>(report.busy_time_us() / 1000, 0, kMaxRangeDurationMs);
  service_core_ms += busy_time_ms;
  is_batchable &= !report.has_failed();
  if (report.schedule_time_ms() > 0) {
    schedule_time_ms = report.schedule_time_ms();
    startup_ms = report.startup_ms();
    work_.leased_count = static_cast<double>(report.interrupted_lease_ms()) / schedule_time_ms;
    work_.unswept_count.reset();
  } else if (report.has_failed()) {
    timed_out_root_ms_ = static_cast<double>(busy_time_ms);
  }
  if (!report.leases().empty() && list_open_leases(get_next_length()).empty()) {
    raise_next_length(get_next_length() + 1);
  }
}

v1::LeaseReport ProgramState::make_lease(PassId pass, const KeyRange& range) const {
  v1::LeaseReport lease;
  *lease.mutable_program() = assignment_.program();
  set_pass_id(lease, pass);
  lease.set_min_length(get_min_length(pass));
  *lease.mutable_range() = encode_range(range);
  lease.set_cursor(lease.range().begin());
  return lease;
}

std::vector<v1::LeaseReport> ProgramState::list_open_leases(uint32_t max_length) const {
  std::vector<v1::LeaseReport> leases;
  for (const PassId pass : list_passes(std::min(max_length, get_sweep_length()))) {
    RangeSet taken = get_coverage(pass).covered;
    if (const auto state = passes.find(pass); state != passes.end()) {
      for (const RangeSet* set : {&state->second.claimed, &state->second.claimed_before_refresh}) {
        for (const KeyRange& range : set->get_ranges()) taken.insert(range);
      }
    }
    for (const KeyRange& gap : taken.get_gaps({partition_keys_.front(), partition_keys_.back()})) {
      leases.push_back(make_lease(pass, gap));
    }
  }
  return leases;
}

void ProgramState::raise_next_length(uint32_t length) {
  work_.next_length = std::max(work_.next_length, length);
  work_.next_length_covered_count = static_cast<double>(count_covered_schedules(work_.next_length));
}

void ProgramState::record_released_pieces(const v1::ReleasedPieces& pieces) {
  PassState& pass = passes[get_pass_id(pieces)];
  const auto ancestors = std::make_shared<const std::string>(pieces.ancestors());
  for (int index = 0; index < std::min(pieces.begin_keys_size(), pieces.durations_ms_size());
       ++index) {
    const Prefix key = decode_key(pieces.begin_keys(index));
    pass.piece_durations_ms[key] =
        std::clamp<int64_t>(pieces.durations_ms(index), 0, kMaxRangeDurationMs);
    if (!ancestors->empty()) pass.piece_ancestors[key] = ancestors;
  }
}

void ProgramState::record_estimate(const v1::EstimateReport& report) {
  // A prediction that another coordinator has requested does not replace probes.
  if (report.levels().empty() || (work_.tree && report.executed_count() == 0)) return;
  TreeEstimate estimate{.core_seconds_per_schedule = report.core_seconds_per_schedule(),
                        .executed_count = report.executed_count(),
                        .is_lower_bound = report.is_lower_bound()};
  for (const auto& level : report.levels()) {
    estimate.counts.emplace_back(level.counts().begin(), level.counts().end());
  }
  const bool has_probes = work_.tree && !work_.tree->is_lower_bound;
  work_.tree = has_probes ? merge_estimates(std::vector{*work_.tree, estimate}) : estimate;
}

void ProgramState::begin_refresh() {
  for (auto& [id, pass] : passes) {
    if (pass.claimed.empty()) continue;
    for (const KeyRange& range : pass.claimed.get_ranges())
      pass.claimed_before_refresh.insert(range);
    pass.claimed = {};
  }
}

void ProgramState::finish_refresh() {
  for (auto& [id, pass] : passes) {
    pass.claimed_before_refresh = {};
    const RangeSet& covered = get_coverage(id).covered;
    const auto is_covered = [&](const auto& entry) { return covered.contains(entry.first); };
    std::erase_if(pass.piece_durations_ms, is_covered);
    std::erase_if(pass.piece_ancestors, is_covered);
    std::erase_if(pass.slots_by_continuation, is_covered);
  }
  if (service_core_ms == 0) initial_stored_count_ = get_stored_count();
  work_.swept_count =
      static_cast<double>(count_covered_schedules(planned_passes_.back().max_length));
  const LengthProgress& progress =
      verifier_.get_length_progress(assignment_.program().program_index());
  is_batchable &= !verifier_.has_blocked_record(assignment_.program().program_index());
  raise_next_length(std::min(progress.completed_switches.value_or(0), kMaxDeepeningLimit) + 1);
  if (!progress.completed_switches || progress.next_length_count == 0) return;
  work_.counted_length = *progress.completed_switches + 1;
  work_.counted_length_schedule_count = static_cast<double>(progress.next_length_count);
  work_.counted_schedule_count =
      static_cast<double>(progress.completed_count + progress.next_length_count);
}

void ProgramState::record_open_passes(PassId first_open_pass, double leased_ms, bool is_all_work) {
  const uint32_t closed_length = std::exchange(work_.open_length, first_open_pass.max_length);
  // Every pass tries the blocked subtrees again, so deepening ends when the rest stops growing.
  if (closed_length < work_.open_length && closed_length <= get_deepening_limit() &&
      retries.has_abandoned_range(closed_length) &&
      count_covered_schedules(closed_length) <
          2 * std::max<uint64_t>(1, count_covered_schedules(closed_length - 1))) {
    work_.max_deepening_limit = closed_length;
  }
  raise_next_length(get_min_length(first_open_pass));
  if (schedule_time_ms == 0) return;
  work_.leased_count = leased_ms / schedule_time_ms;
  if (is_all_work) work_.unswept_count = work_.leased_count;
}

std::optional<WorkEstimate> ProgramState::estimate_remaining_work() const {
  if (is_finished) return WorkEstimate{static_cast<double>(get_stored_count())};
  const std::optional<double> count = sample_
                                          ? std::max(0.0, sample_->sample_count - work_.swept_count)
                                          : work_.estimate_remaining_count();
  if (!count || schedule_time_ms == 0) return std::nullopt;
  return WorkEstimate{work_.swept_count + *count, *count * schedule_time_ms};
}

int64_t ProgramState::scale_piece_duration(int64_t duration_ms) const {
  const double coarse_ms = std::min<double>(
      kTuning.pieces.min_coarse_schedule_count * schedule_time_ms, kMaxRangeDurationMs);
  return std::llround(static_cast<double>(duration_ms) *
                      std::max(1.0, coarse_ms / kTuning.pieces.coarse_duration_ms));
}

double ProgramState::estimate_subtree_time_ms(PassId pass) const {
  if (sample_ || !work_.tree || active_time_ms < kTuning.passes.chain_warm_up_ms) return 0;
  const uint64_t stored_count = get_stored_count();
  if (stored_count <= initial_stored_count_) return 0;
  const double subtree_size =
      work_.tree->get_schedule_count({pass.preemption_count, pass.get_max_switches()}) /
      work_.tree->get_schedule_count({pass.preemption_count, 1});
  return subtree_size * static_cast<double>(service_core_ms) /
         static_cast<double>(stored_count - initial_stored_count_);
}

PlannedProgram ProgramState::describe_work() const {
  PlannedProgram planned{.service_core_ms = static_cast<double>(service_core_ms),
                         .has_first_length = get_next_length() > 1,
                         .plan = plan_};
  if (is_sampling()) return planned;  // Samples complete nothing, so the programs take turns.
  if (const std::optional<WorkEstimate> work = estimate_remaining_work()) {
    // A prediction from the root can be below the number of prefixes that are known to exist.
    planned.remaining_core_ms = std::max(
        work->core_ms, (work_.counted_schedule_count - work_.swept_count) * schedule_time_ms);
    planned.next_length_core_ms = work_.estimate_next_length_count() * schedule_time_ms;
  } else if (timed_out_root_ms_ > 0) {
    planned.next_length_core_ms = kTuning.batches.schedules_per_timed_out_tree * timed_out_root_ms_;
    planned.remaining_core_ms = planned.next_length_core_ms;
  }
  return planned;
}

}  // namespace heddle
