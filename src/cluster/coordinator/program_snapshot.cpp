#include "cluster/coordinator/program_snapshot.h"

#include <algorithm>

#include "base/log.h"

namespace heddle {
namespace {

// Returns the parts of `key_space` outside all of `taken_ranges`.
std::vector<KeyRange> subtract_ranges(const KeyRange& key_space,
                                      std::vector<const KeyRange*> taken_ranges) {
  std::ranges::sort(taken_ranges, {}, &KeyRange::begin);
  std::vector<KeyRange> gaps;
  const Prefix* cursor = &key_space.begin;
  for (const KeyRange* taken : taken_ranges) {
    if (*cursor < taken->begin) {
      if (taken->begin >= key_space.end) break;
      gaps.push_back({*cursor, taken->begin});
    }
    if (*cursor < taken->end) cursor = &taken->end;
  }
  if (*cursor < key_space.end) gaps.push_back({*cursor, key_space.end});
  return gaps;
}

class PassSnapshotBuilder {
 public:
  PassSnapshotBuilder(ProgramSnapshot& snapshot, PassId pass, const RoundContext& context)
      : snapshot_(snapshot),
        context_(context),
        state_(snapshot.program->passes[pass]),
        coverage_(snapshot.program->get_coverage(pass)),
        partition_keys_(snapshot.program->get_partition_keys()),
        result_{pass} {}

  void evaluate_pass() {
    const KeyRange key_space{partition_keys_.front(), partition_keys_.back()};
    const RangeSet& abandoned = snapshot_.program->retries.get_abandoned_ranges(result_.pass);
    add_taken_ranges(coverage_.covered);
    add_taken_ranges(abandoned);
    if (abandoned.empty() ? taken_ranges_.size() == 1 && coverage_.covered.contains(key_space)
                          : subtract_ranges(key_space, taken_ranges_).empty()) {
      return;
    }
    add_taken_ranges(state_.claimed);
    add_taken_ranges(state_.claimed_before_refresh);
    const size_t unleased_range_count = taken_ranges_.size();
    add_leases();

    const std::vector<KeyRange> gaps = subtract_ranges(key_space, taken_ranges_);
    snapshot_.awaits_refresh |= gaps.empty() && taken_ranges_.size() == unleased_range_count;
    for (const KeyRange& gap : gaps) {
      for (const KeyRange& blocked : coverage_.blocked.get_ranges(gap)) add_retries(blocked);
      for (const KeyRange& unblocked : coverage_.blocked.get_gaps(gap)) {
        for (const KeyRange& range : deferred_.get_gaps(unblocked)) add_free_pieces(range);
      }
    }
    std::ranges::stable_sort(result_.free_ranges, std::greater(), [](const FreeRange& free) {
      return free.duration_ms.value_or(INT64_MAX);
    });
    // With longer prefixes, the subtrees that share their orders lie in one subtree of the root.
    const double min_subtree_ms =
        std::max(kTuning.passes.min_chained_schedule_count * snapshot_.program->schedule_time_ms,
                 static_cast<double>(std::max(
                     kTuning.passes.min_chained_subtree_ms,
                     kTuning.passes.min_pieces_per_chained_subtree * context_.min_piece_ms)));
    result_.uses_chains =
        result_.pass.max_length == 2 &&
        snapshot_.program->estimate_subtree_time_ms(result_.pass) >= min_subtree_ms;
    if (result_.uses_chains && !state_.uses_chains) {
      log_info("pass uses chains",
               {{"run", snapshot_.program->get_assignment().program().run_id()}});
    }
    state_.uses_chains = result_.uses_chains;
    snapshot_.open_passes.push_back(std::move(result_));
  }

 private:
  void add_taken_ranges(const RangeSet& set) {
    if (set.empty()) return;
    for (const KeyRange& range : range_storage_.emplace_back(set.get_ranges())) {
      taken_ranges_.push_back(&range);
    }
  }

  // An expired lease's worker may be cut off and still running, so its range is reassigned only
  // when the pass is about to run out of other work.
  void add_leases() {
    int64_t max_remaining_ms = 0;
    for (const LeaseHandle& handle : snapshot_.leases) {
      const Lease& lease = *handle.lease;
      if (handle.get_pass() != result_.pass) continue;
      if (handle.is_expired) {
        deferred_.insert(lease.range);
        continue;
      }
      taken_ranges_.push_back(&lease.range);
      if (!lease.is_running()) continue;
      result_.running_leases.push_back(handle);
      if (lease.report.max_piece_count() > 1) {
        max_remaining_ms = std::max(max_remaining_ms, handle.get_remaining_ms());
      } else if (context_.now_ms - lease.start_time_ms < kTuning.passes.estimate_timeout_ms) {
        snapshot_.awaits_estimate |=
            !lease.report.has_estimate() ||
            handle.get_remaining_ms() > 2 * kTuning.pieces.coarse_duration_ms;
      }
    }
    if (max_remaining_ms < context_.lease_timeout_ms) deferred_ = {};
  }

  void add_retries(const KeyRange& range) {
    if (!context_.membership.is_leader()) return;
    RetryPolicy& retries = snapshot_.program->retries;
    for (KeyRange& retry : retries.plan_retries(result_.pass, range, context_.retry_candidates,
                                                snapshot_.failing_workers)) {
      result_.free_ranges.push_back({std::move(retry), 0, true});
    }
    snapshot_.awaits_refresh |=
        !retries.get_abandoned_ranges(result_.pass).get_ranges(range).empty();
  }

  // Cuts `range` at the partition boundaries and at the first keys of released pieces.
  void add_free_pieces(KeyRange range) {
    const auto& durations_ms = state_.piece_durations_ms;
    while (!range.empty()) {
      FreeRange piece{{range.begin, std::min(range.end, *std::ranges::upper_bound(partition_keys_,
                                                                                  range.begin))}};
      auto next = durations_ms.lower_bound(range.begin);
      if (next != durations_ms.end() && next->first == range.begin) {
        piece.duration_ms = (next++)->second;
      }
      if (next != durations_ms.end()) piece.range.end = std::min(piece.range.end, next->first);
      snapshot_.awaits_estimate |= !piece.duration_ms;
      range.begin = piece.range.end;
      result_.free_ranges.push_back(std::move(piece));
    }
  }

  ProgramSnapshot& snapshot_;
  const RoundContext& context_;
  PassState& state_;
  const PassCoverage& coverage_;
  const std::vector<Prefix>& partition_keys_;
  PassSnapshot result_;
  std::vector<std::vector<KeyRange>> range_storage_;
  std::vector<const KeyRange*> taken_ranges_;
  RangeSet deferred_;
};

void summarize_leases(ProgramSnapshot& snapshot) {
  ProgramState& program = *snapshot.program;
  program.busy_slot_count = 0;
  double total_ms = 0;
  double schedules_per_ms = 0;
  bool is_size_known = true;
  std::vector<int64_t> startup_times_ms;
  for (const PassSnapshot& pass : snapshot.open_passes) {
    program.busy_slot_count += pass.running_leases.size();
    if (pass.uses_chains) program.discard_lease_estimate();
    for (const FreeRange& free : pass.free_ranges) {
      total_ms += static_cast<double>(free.duration_ms.value_or(0));
      is_size_known &= free.duration_ms.has_value();
    }
    for (const LeaseHandle& handle : pass.running_leases) {
      const v1::LeaseReport& report = handle.lease->report;
      total_ms += static_cast<double>(report.remaining_ms());
      is_size_known &= report.has_estimate();
      if (report.schedule_time_ms() <= 0) continue;
      schedules_per_ms += 1 / report.schedule_time_ms();
      startup_times_ms.push_back(report.startup_ms());
    }
  }
  if (!startup_times_ms.empty()) {
    program.schedule_time_ms = static_cast<double>(startup_times_ms.size()) / schedules_per_ms;
    const auto upper_quartile = startup_times_ms.begin() + std::ssize(startup_times_ms) * 3 / 4;
    std::ranges::nth_element(startup_times_ms, upper_quartile);
    program.startup_ms = *upper_quartile;
  }
  if (program.is_finished) return;
  program.record_open_passes(snapshot.open_passes.front().pass, total_ms,
                             is_size_known && snapshot.is_last_pass_open());
}

}  // namespace

uint64_t PassSnapshot::count_spare_pieces(int64_t piece_ms) const {
  uint64_t count = 0;
  for (const FreeRange& free : free_ranges) {
    count += std::max<int64_t>(1, free.duration_ms.value_or(0) / piece_ms);
  }
  for (const LeaseHandle& handle : running_leases) {
    const auto piece_count = std::min<int64_t>(handle.lease->report.max_piece_count(),
                                               handle.get_remaining_ms() / piece_ms);
    count += std::max<int64_t>(piece_count - 1, handle.lease->pending_piece_count);
  }
  return count;
}

bool ProgramSnapshot::awaits_retry() const {
  return !awaits_refresh && std::ranges::all_of(open_passes, [](const PassSnapshot& open) {
    return open.running_leases.empty() &&
           std::ranges::all_of(open.free_ranges, &FreeRange::is_retry);
  }) && leases.empty();
}

void evaluate_program(ProgramSnapshot& snapshot, const std::vector<std::string>& excluded_workers,
                      const RoundContext& context) {
  ProgramState& program = *snapshot.program;
  if (program.is_finished) return;
  snapshot.failing_workers =
      program.retries.list_failing_workers(context.retry_candidates, context.now_ms);
  for (const std::string& name : excluded_workers) {
    if (std::ranges::count(context.retry_candidates.names, name) > 0)
      snapshot.failing_workers.insert(name);
  }
  const std::vector<PassId>& passes = program.get_planned_passes();
  PassId highest_leased_pass = passes.front();
  for (const LeaseHandle& handle : snapshot.leases) {
    if (handle.is_expired || program.is_postponed(handle.lease->report)) continue;
    highest_leased_pass = std::max(highest_leased_pass, handle.get_pass());
  }
  // Only the leader closes a pass with blocked ranges, so such a pass must not delay the next.
  const auto is_unblocked = [&](const PassSnapshot& open) {
    return program.get_coverage(open.pass).blocked.empty();
  };
  for (const PassId pass : passes) {
    PassSnapshotBuilder(snapshot, pass, context).evaluate_pass();
    if (pass < highest_leased_pass) continue;
    if (snapshot.awaits_estimate || std::ranges::count_if(snapshot.open_passes, is_unblocked) >=
                                        kTuning.passes.max_open_count) {
      break;
    }
  }
  if (!snapshot.open_passes.empty()) {
    program.retries.retry_ranges_during_work(context.age_ms);
  } else if (program.retries.retry_abandoned_ranges(passes.back().max_length,
                                                    program.get_stored_count(), context.age_ms)) {
    // An open last pass without a free range delays the seal and holds no slot.
    snapshot.open_passes.push_back({passes.back()});
  }
  program.is_finished = snapshot.open_passes.empty();
  summarize_leases(snapshot);
}

}  // namespace heddle
