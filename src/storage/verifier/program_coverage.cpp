#include "storage/verifier/program_coverage.h"

#include <algorithm>

namespace heddle {

ProgramCoverage::ProgramCoverage(const TreeLimits& limits)
    : limits_(limits),
      correction_(
          chunk_set_,
          [this](uint32_t pass) -> const RangeSet& { return get_stored_coverage(pass).covered; }),
      last_pass_(std::min(limits.bound, limits.max_switches.value_or(limits.bound))) {}

ProgramCoverage::PassState& ProgramCoverage::get_pass(const ChunkScope& scope) {
  if (scope.kind == ChunkKind::kCoverage) return passes_[scope.pass];
  if (!samples_) samples_ = PassState();
  return *samples_;
}

const ProgramCoverage::PassState* ProgramCoverage::find_covered_pass(uint32_t pass) const {
  const auto entry = passes_.find(pass);
  return entry != passes_.end() && entry->second.is_covered() ? &entry->second : nullptr;
}

std::optional<Overlap> ProgramCoverage::add_chunk(const ObjectId& id, const ChunkSummary& summary) {
  const auto& [scope, range, record_count, cost] = summary.header;
  const RangeSummary& records = summary.records;
  statistics_.ancestor_replay_count += cost.ancestor_replay_count;
  statistics_.cpu_time_us += cost.cpu_time_us;
  statistics_.busy_time_us += cost.busy_time_us;
  statistics_.stored_bytes += summary.size_bytes;
  ++statistics_.chunk_count;

  const bool is_coverage = scope.kind == ChunkKind::kCoverage;
  const bool is_within_limits =
      scope.pass <= limits_.bound && scope.max_switches == limits_.max_switches;
  if (range.empty() || (is_coverage && !is_within_limits)) return std::nullopt;
  const size_t extent_offset = is_coverage
                                   ? chunk_set_.add_extent({id, summary.size_bytes, range,
                                                            records.begin_path, records.end_path})
                                   : 0;
  has_bug_ |= !records.tally.bugs.empty();
  has_divergence_ |= records.has_divergence;
  if (!records.blocked_sample_cause.empty()) blocked_sample_cause_ = records.blocked_sample_cause;
  has_blocked_record_ |= !records.blocked_prefixes.empty();

  CorrectionCandidate candidate{scope.pass};
  candidate.has_ancestors_in_range =
      record_count > records.begin_path.size() + records.tally.schedule_count;
  PassState& pass = get_pass(scope);
  if (!records.blocked_prefixes.empty() || !pass.coverage.covered.get_ranges(range).empty()) {
    if (is_coverage) correction_.add_chunk(extent_offset, candidate, range, false);
    return add_partial_chunk(id, summary, extent_offset);
  }
  pass.coverage.covered.insert(range);
  pass.coverage.blocked.erase(range);
  count_piece(pass, range, records);
  if (is_coverage) {
    const bool has_predecessor = pass.pieces.add_whole_extent(range, extent_offset);
    correction_.add_chunk(extent_offset, candidate, range, has_predecessor);
    correction_.add_piece(extent_offset, scope.pass, range);
  }
  return std::nullopt;
}

Overlap ProgramCoverage::add_partial_chunk(const ObjectId& id, const ChunkSummary& summary,
                                           size_t extent_offset) {
  const ChunkScope& scope = summary.header.scope;
  const KeyRange& range = summary.header.range;
  const RangeSummary& records = summary.records;
  PassState& pass = get_pass(scope);
  PassCoverage& coverage = pass.coverage;
  RangeSet blocked;
  for (const Prefix& prefix : records.blocked_prefixes) blocked.insert(get_subtree_range(prefix));
  for (const KeyRange& subtree : blocked.get_ranges(range)) {
    for (const KeyRange& gap : coverage.covered.get_gaps(subtree)) coverage.blocked.insert(gap);
  }

  Overlap overlap{scope, {id}};
  for (const KeyRange& executed : blocked.get_gaps(range)) {
    for (const KeyRange& repeated : coverage.covered.get_ranges(executed)) {
      plan_repetition(pass, repeated, overlap);
    }
    for (KeyRange& piece : coverage.covered.get_gaps(executed)) {
      if (scope.kind == ChunkKind::kCoverage) {
        pass.pieces.add_piece(piece, extent_offset);
        correction_.add_piece(extent_offset, scope.pass, piece);
      }
      overlap.new_ranges.push_back(std::move(piece));
    }
    coverage.covered.insert(executed);
    coverage.blocked.erase(executed);
  }
  pass.totals.tally.merge_examples(records.tally);
  return overlap;
}

void ProgramCoverage::plan_repetition(PassState& pass, const KeyRange& range,
                                      Overlap& overlap) const {
  std::ranges::move(pass.repeated.get_gaps(range), std::back_inserter(overlap.repeated_ranges));
  pass.repeated.insert(range);
  if (overlap.scope.kind == ChunkKind::kSample) return;
  for (PieceIndex::Piece& piece : pass.pieces.find_pieces(range, chunk_set_)) {
    overlap.chunk_ids.push_back(std::move(piece.chunk_id));
    overlap.compared_ranges.push_back(std::move(piece.range));
  }
}

void ProgramCoverage::apply_overlap(const Overlap& overlap, const OverlapResolution& resolution) {
  for (size_t index = 0; index < overlap.new_ranges.size(); ++index) {
    count_piece(get_pass(overlap.scope), overlap.new_ranges[index],
                resolution.new_summaries[index]);
  }
  statistics_.repeated_count += resolution.repeated_count;
  has_divergence_ |= resolution.has_conflict;
}

void ProgramCoverage::count_piece(PassState& pass, const KeyRange& range,
                                  const RangeSummary& summary) {
  RangeSummary& totals = pass.totals;
  totals.tally.merge_tally(summary.tally);
  totals.children += summary.children;
  totals.blocked_children += summary.blocked_children;
  totals.ancestor_digest += summary.ancestor_digest;
  totals.next_pass_digest += summary.next_pass_digest;
  for (const auto& [prefix, divergence] : summary.diverged_samples) {
    if (++diverged_sample_count_ <= kMaxListedDivergences)
      diverged_samples_.push_back({prefix, divergence});
  }
  pass.coverage.schedule_count = totals.tally.schedule_count;
  compare_boundary(pass, range.begin, summary.begin_path);
  compare_boundary(pass, range.end, summary.end_path);
}

void ProgramCoverage::compare_boundary(PassState& pass, const Prefix& key,
                                       const std::vector<uint64_t>& path) {
  const auto [boundary, is_new] = pass.open_boundaries.try_emplace(key, path);
  if (is_new) return;
  has_divergence_ |= boundary->second != path;
  pass.open_boundaries.erase(boundary);
}

void ProgramCoverage::check_passes() {
  for (const auto& [number, pass] : passes_) {
    if (!pass.is_covered()) continue;
    if (pass.totals.children.preemption_count == 0) last_pass_ = std::min(last_pass_, number);
    if (const PassState* next = find_covered_pass(number + 1)) {
      has_divergence_ |= next->totals.ancestor_digest != pass.totals.next_pass_digest;
    }
  }
}

const PassCoverage& ProgramCoverage::get_coverage(uint32_t pass) const {
  static const PassCoverage kFullCoverage = [] {
    PassCoverage coverage;
    coverage.covered.insert({});
    return coverage;
  }();
  if (pass == 0 && samples_) return samples_->coverage;
  return pass > last_pass_ ? kFullCoverage : get_stored_coverage(pass);
}

const PassCoverage& ProgramCoverage::get_stored_coverage(uint32_t pass) const {
  static const PassCoverage kNoCoverage;
  const auto entry = passes_.find(pass);
  return entry == passes_.end() ? kNoCoverage : entry->second.coverage;
}

bool ProgramCoverage::has_uncompared_records() const {
  return has_blocked_record_ || passes_.upper_bound(last_pass_) != passes_.end();
}

ProgramResult ProgramCoverage::count_schedules() const {
  ProgramResult result;
  result.schedule_counts_by_preemptions.resize(size_t{limits_.bound} + 1);
  uint64_t known_prefix_count = 1;
  for (const auto& [number, pass] : passes_) {
    result.schedule_counts_by_preemptions[number] = pass.coverage.schedule_count;
    result.schedule_count += pass.coverage.schedule_count;
    known_prefix_count += pass.totals.children.free_switch_count;
    if (number < limits_.bound) known_prefix_count += pass.totals.children.preemption_count;
  }
  for (uint32_t number = 0; number <= last_pass_ && !has_divergence_; ++number) {
    const PassState* pass = find_covered_pass(number);
    if (pass == nullptr || pass->totals.blocked_children.free_switch_count > 0) break;
    result.completed_bound = number;
    if (pass->totals.blocked_children.preemption_count > 0) break;
    if (number == last_pass_) result.completed_bound = limits_.bound;
  }
  result.is_complete = result.completed_bound == limits_.bound;
  if (!result.is_complete) {
    result.unexplored_prefix_count =
        std::max(known_prefix_count, result.schedule_count + 1) - result.schedule_count;
  } else if (known_prefix_count != result.schedule_count && !has_uncompared_records()) {
    // Every schedule but the root is a child of another one. This check uses no ranges or digests.
    throw Error(ErrorCode::kInternal, "the covered passes have " +
                                          std::to_string(result.schedule_count) +
                                          " schedules, but their switch points imply " +
                                          std::to_string(known_prefix_count));
  }
  return result;
}

Tally ProgramCoverage::merge_tallies() const {
  Tally tally;
  for (const auto& [number, pass] : passes_) tally.merge_tally(pass.totals.tally);
  return tally;
}

void ProgramCoverage::add_sample_counts(ProgramResult& result) const {
  result.sample_count = samples_->coverage.schedule_count;
  result.divergence_count += diverged_sample_count_;
  std::ranges::copy(diverged_samples_, std::back_inserter(result.divergences));
  uint64_t blocked_count = 0;
  for (const KeyRange& range : samples_->coverage.blocked.get_ranges()) {
    blocked_count += get_sample_index(range.end) - get_sample_index(range.begin);
  }
  if (blocked_count > 0) result.blocked_groups.push_back({blocked_sample_cause_, blocked_count});
}

ProgramResult ProgramCoverage::make_result(ProgramResult counts, Tally tally) const {
  ProgramResult result = std::move(counts);
  if (samples_) {
    tally.merge_tally(samples_->totals.tally);
    add_sample_counts(result);
  }
  for (auto& [key, group] : tally.bugs) {
    if (group.schedule_count > 0) result.bugs.push_back(std::move(group));
  }
  for (const auto& [rule, count] : tally.suppression_counts) {
    result.suppressions.push_back({rule, count});
  }
  result.fairness_excluded_choice = tally.fairness_excluded_choice;
  result.has_switch_points = tally.has_switch_points;
  result.statistics = statistics_;
  result.statistics.reused_count = tally.reused_count;
  return result;
}

}  // namespace heddle
