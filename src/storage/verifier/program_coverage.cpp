#include "storage/verifier/program_coverage.h"

#include <algorithm>
#include <set>

#include "search/schedule/best_examples.h"
#include "search/schedule/outcome.h"
#include "storage/verifier/bug_outputs.h"
#include "storage/verifier/exception_groups.h"

namespace heddle {

namespace {

PassId get_pass_id(const ChunkScope& scope) { return make_pass_id(scope.max_switches, scope.pass); }

constexpr size_t kMaxProgramOutputBytes = size_t{64} << 20;

// Copies the end of each best example's output into its groups.
void attach_outputs(Tally& tally) {
  std::erase_if(tally.bugs, [](const auto& entry) { return entry.second.schedule_count == 0; });
  BestExamples examples;
  for (const auto& [key, group] : tally.bugs) {
    examples.add_example(group.kind, group.location, group.preemption_count, group.prefix);
  }
  std::vector<BugOutput> outputs;
  for (auto& [key, group] : tally.bugs) {
    if (!examples.is_best_example(group.kind, group.location, group.preemption_count,
                                  group.prefix)) {
      group.output.clear();
      continue;
    }
    const auto output = tally.example_outputs.find(group.prefix);
    if (output != tally.example_outputs.end()) {
      outputs.push_back({&group, output->second});
    }
  }
  assign_bug_outputs(outputs, kMaxProgramOutputBytes);
}

}  // namespace

ProgramCoverage::ProgramCoverage(const TreeLimits& limits)
    : limits_(limits),
      last_pass_(std::min(limits.bound, limits.max_switches.value_or(limits.bound))),
      sweep_length_(limits.max_switches.value_or(kUnlimitedLength)) {}

ProgramCoverage::PassState& ProgramCoverage::get_pass(const ChunkScope& scope) {
  if (scope.kind == ChunkKind::kSample) {
    if (!samples_) samples_ = PassState();
    return *samples_;
  }
  const auto [entry, is_new] = passes_.try_emplace(get_pass_id(scope));
  if (is_new) coverage_index_.add_pass(entry->first, entry->second.coverage);
  return entry->second;
}

const ProgramCoverage::PassMap::value_type* ProgramCoverage::find_covering_pass(PassId pass) const {
  for (auto entry = passes_.rbegin(); entry != passes_.rend() && entry->first >= pass; ++entry) {
    if (entry->first.preemption_count == pass.preemption_count && entry->second.is_covered()) {
      return &*entry;
    }
  }
  return nullptr;
}

std::optional<Overlap> ProgramCoverage::add_chunk(const ObjectId& id, const ChunkSummary& summary) {
  const auto& [scope, range, record_count, cost] = summary.header;
  const RangeSummary& records = summary.records;
  statistics_.ancestor_replay_count += cost.ancestor_replay_count;
  statistics_.cpu_time_us += cost.cpu_time_us;
  statistics_.busy_time_us += cost.busy_time_us;
  statistics_.stored_bytes += summary.size_bytes;
  ++statistics_.chunk_count;
  if (cost.timing.is_check) statistics_.checked_count += records.tally.schedule_count;
  for (const auto& [reason, count] : cost.fallback_counts) {
    add_fallback_count(statistics_.fallback_counts, reason, count);
  }

  const bool is_coverage = scope.kind == ChunkKind::kCoverage;
  const PassId pass_id = get_pass_id(scope);
  const bool is_within_limits = scope.pass <= std::min(limits_.bound, pass_id.max_length) &&
                                pass_id.max_length <= sweep_length_;
  if (range.empty() || (is_coverage && !is_within_limits)) return std::nullopt;
  const bool is_interleaved = !is_coverage && scope.pass == kInterleavedSamplePass;
  for (const auto& [key, group] : records.tally.bugs) {
    (is_interleaved ? has_sampled_bug_ : has_bug_) |= is_bug_outcome(group.kind);
  }
  if (is_interleaved) {
    if (!interleaved_samples_) interleaved_samples_ = std::make_unique<Tally>();
    interleaved_samples_->merge_tally(records.tally);
    for (const auto& [key, group] : records.tally.bugs) {
      if (interleaved_samples_->bugs.at(key).prefix == group.prefix) example_chunk_ids_[key] = id;
    }
    statistics_.interleaved_sample_count += records.tally.schedule_count;
    return std::nullopt;
  }
  const size_t extent_offset = is_coverage
                                   ? chunk_set_.add_extent({id, summary.size_bytes, range,
                                                            records.begin_path, records.end_path})
                                   : 0;
  has_divergence_ |= records.has_divergence;
  if (!records.blocked_sample_cause.empty()) blocked_sample_cause_ = records.blocked_sample_cause;
  has_blocked_record_ |= !records.blocked_prefixes.empty();

  CorrectionCandidate candidate{pass_id};
  candidate.has_ancestors_in_range =
      record_count > records.begin_path.size() + records.tally.schedule_count;
  PassState& pass = get_pass(scope);
  if (!records.blocked_prefixes.empty() || !pass.coverage.covered.get_ranges(range).empty()) {
    if (is_coverage) correction_.add_chunk(extent_offset, candidate, range, false);
    return add_partial_chunk(id, summary, extent_offset);
  }
  pass.coverage.covered.insert(range);
  pass.coverage.blocked.erase(range);
  count_piece(scope, range, records, cost.timing.worker_name);
  if (is_coverage) {
    const bool has_predecessor = pass.pieces.add_whole_extent(range, extent_offset);
    correction_.add_chunk(extent_offset, candidate, range, has_predecessor);
    correction_.add_piece(extent_offset, pass_id, range, &records);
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

  const ChunkTiming& origin = summary.header.statistics.timing;
  Overlap overlap{.scope = scope, .chunk_ids = {id}, .worker_name = origin.worker_name};
  overlap.has_blocked_records = scope.kind == ChunkKind::kCoverage && !blocked.empty();
  for (const KeyRange& executed : blocked.get_gaps(range)) {
    for (const KeyRange& repeated : coverage.covered.get_ranges(executed)) {
      plan_comparison(pass, repeated, overlap);
      if (origin.is_check) continue;
      std::ranges::move(pass.repeated.get_gaps(repeated),
                        std::back_inserter(overlap.repeated_ranges));
      pass.repeated.insert(repeated);
    }
    for (KeyRange& piece : coverage.covered.get_gaps(executed)) {
      if (scope.kind == ChunkKind::kCoverage) {
        pass.pieces.add_piece(piece, extent_offset);
        correction_.add_piece(extent_offset, get_pass_id(scope), piece, nullptr);
      }
      overlap.new_ranges.push_back(std::move(piece));
    }
    coverage.covered.insert(executed);
    coverage.blocked.erase(executed);
  }
  pass.totals.tally.merge_examples(records.tally);
  return overlap;
}

void ProgramCoverage::plan_comparison(PassState& pass, const KeyRange& range,
                                      Overlap& overlap) const {
  if (overlap.scope.kind == ChunkKind::kSample) return;
  for (PieceIndex::Piece& piece : pass.pieces.find_pieces(range, chunk_set_)) {
    overlap.chunk_ids.push_back(chunk_set_.get_extent(piece.extent_offset).id);
    overlap.compared_ranges.push_back(std::move(piece.range));
  }
}

void ProgramCoverage::apply_overlap(const Overlap& overlap, const OverlapResolution& resolution) {
  for (size_t index = 0; index < overlap.new_ranges.size(); ++index) {
    count_piece(overlap.scope, overlap.new_ranges[index], resolution.new_summaries[index],
                overlap.worker_name);
  }
  statistics_.repeated_count += resolution.repeated_count;
  for (const RecordConflict& conflict : resolution.conflicts) {
    has_divergence_ = true;
    conflicts_.emplace_back(get_pass_id(overlap.scope), conflict);
  }
  for (const Record& record : resolution.blocked_records) {
    blocked_prefixes_[record.prefix] = {record.preemption_count, record.blocked_cause.value()};
  }
}

std::vector<BlockedGroup> ProgramCoverage::collect_blocked_groups() {
  std::erase_if(blocked_prefixes_, [this](const auto& entry) {
    const PassId pass{static_cast<uint32_t>(entry.first.size()), entry.second.first};
    return coverage_index_.is_covered(pass, entry.first);
  });
  std::map<std::string_view, BlockedGroup> groups_by_cause;
  for (const auto& [prefix, record] : blocked_prefixes_) {
    BlockedGroup& group = groups_by_cause[record.second];
    if (group.prefix_count == 0) group = {record.second, 0, prefix};
    ++group.prefix_count;
  }
  std::vector<BlockedGroup> groups;
  groups.reserve(groups_by_cause.size());
  for (auto& [cause, group] : groups_by_cause) groups.push_back(std::move(group));
  return groups;
}

void ProgramCoverage::count_piece(const ChunkScope& scope, const KeyRange& range,
                                  const RangeSummary& summary, const std::string& worker_name) {
  PassState& pass = get_pass(scope);
  RangeSummary& totals = pass.totals;
  totals.tally.merge_tally(summary.tally);
  totals.children += summary.children;
  totals.blocked_children += summary.blocked_children;
  totals.ancestor_digest += summary.ancestor_digest;
  totals.primary_digest += summary.primary_digest;
  totals.below_step_limit_count += summary.below_step_limit_count;
  for (size_t length = 0; length < summary.lengths.size(); ++length) {
    totals.get_length_summary(length) += summary.lengths[length];
  }
  for (const auto& [prefix, divergence] : summary.diverged_samples) {
    if (++diverged_sample_count_ <= kMaxListedDivergences)
      diverged_samples_.push_back({prefix, divergence});
  }
  pass.coverage.schedule_count = totals.tally.schedule_count;
  compare_boundary(scope, range.begin, {summary.begin_path, worker_name});
  compare_boundary(scope, range.end, {summary.end_path, worker_name});
}

void ProgramCoverage::compare_boundary(const ChunkScope& scope, const Prefix& key,
                                       const Boundary& boundary) {
  std::map<Prefix, Boundary>& boundaries = get_pass(scope).open_boundaries;
  const auto [entry, is_new] = boundaries.try_emplace(key, boundary);
  if (is_new) return;
  const Boundary& other = entry->second;
  if (other.path != boundary.path) {
    has_divergence_ = true;
    const size_t depth = std::ranges::mismatch(other.path, boundary.path).in1 - other.path.begin();
    Prefix ancestor = key;
    ancestor.resize(std::min(depth, key.size()));
    conflicts_.emplace_back(get_pass_id(scope),
                            RecordConflict{{std::move(ancestor), get_end_key()},
                                           {other.worker_name, boundary.worker_name}});
  }
  boundaries.erase(entry);
}

std::optional<uint64_t> ProgramCoverage::find_digest(PassId pass) const {
  const auto* covering = find_covering_pass(pass);
  if (covering == nullptr) return std::nullopt;
  const RangeSummary& totals = covering->second.totals;
  if (covering->first == pass) return totals.primary_digest;
  if (!totals.has_lengths()) return std::nullopt;
  return totals.sum_lengths(pass.max_length).digest;
}

bool ProgramCoverage::compare_digests(PassId id, const RangeSummary& totals) {
  uint64_t ancestor_digest = 0;
  for (uint32_t count = 0; count < id.preemption_count; ++count) {
    const std::optional<uint64_t> digest = find_digest(get_ancestor_pass(id, count));
    if (!digest) return false;
    ancestor_digest += *digest;
  }
  const std::optional<uint64_t> primary_digest = find_digest(id);
  if (!primary_digest) return false;
  has_divergence_ |=
      totals.ancestor_digest != ancestor_digest || totals.primary_digest != *primary_digest;
  return true;
}

void ProgramCoverage::check_passes() {
  has_uncompared_pass_ = false;
  for (auto& [id, pass] : passes_) {
    pass.is_compared = pass.is_covered() && compare_digests(id, pass.totals);
    has_uncompared_pass_ |= !pass.is_compared;
    if (id.max_length == sweep_length_ && pass.is_covered() &&
        pass.totals.children.preemption_count == 0) {
      last_pass_ = std::min(last_pass_, id.preemption_count);
    }
  }
  update_length_progress();
}

std::optional<uint32_t> ProgramCoverage::find_completed_length() const {
  if (has_divergence_) return std::nullopt;
  // By preemption count: 1 more than the highest length that has all its schedules stored.
  std::map<uint32_t, uint64_t> end_lengths;
  for (const auto& [id, pass] : passes_) {
    const ChildCounts& blocked = pass.totals.blocked_children;
    if (pass.is_covered() && blocked.free_switch_count == 0 &&
        (blocked.preemption_count == 0 || id.preemption_count == limits_.bound)) {
      end_lengths[id.preemption_count] = uint64_t{id.max_length} + 1;
    }
    if (pass.totals.sum_lengths(0).schedule_count > 0) end_lengths.try_emplace(0, 1);
  }
  uint64_t end_length = UINT32_MAX;
  for (uint32_t count = 0; count <= last_pass_ && count < end_length; ++count) {
    end_length = std::min(end_length, std::max<uint64_t>(count, end_lengths[count]));
  }
  return end_length == 0 ? std::nullopt : std::optional<uint32_t>(end_length - 1);
}

// Of the passes that share a length and a preemption count, the most advanced one counts.
void ProgramCoverage::update_length_progress() {
  std::map<PassId, const LengthSummary*> most_advanced;
  for (const auto& [id, pass] : passes_) {
    for (uint32_t length = id.preemption_count; length < pass.totals.lengths.size(); ++length) {
      const LengthSummary& summary = pass.totals.lengths[length];
      const LengthSummary*& best = most_advanced[{length, id.preemption_count}];
      if (best == nullptr || best->schedule_count < summary.schedule_count) best = &summary;
    }
  }
  LengthProgress& progress = length_progress_ = {find_completed_length()};
  uint64_t known_prefix_count = 1;
  for (const auto& [id, summary] : most_advanced) {
    const auto [length, preemption_count] = id;
    const ChildCounts children =
        summary->children.select_children(limits_.get_child_filter(length, preemption_count));
    const uint64_t child_count = children.free_switch_count + children.preemption_count;
    known_prefix_count += child_count;
    progress.schedule_count += summary->schedule_count;
    if (length <= progress.completed_switches) progress.completed_count += summary->schedule_count;
    if (length == progress.completed_switches) progress.next_length_count += child_count;
    if (length - 1 == progress.completed_switches)
      progress.next_length_covered_count += summary->schedule_count;
  }
  min_unexplored_count_ =
      std::max(known_prefix_count, progress.schedule_count + 1) - progress.schedule_count;
}

const PassCoverage& ProgramCoverage::get_coverage(PassId pass) const {
  static const PassCoverage kNoCoverage;
  static const PassCoverage kFullCoverage = [] {
    PassCoverage coverage;
    coverage.covered.insert({});
    return coverage;
  }();
  if (samples_) return samples_->coverage;
  const auto entry = passes_.find(pass);
  if (entry != passes_.end() && entry->second.is_covered()) return entry->second.coverage;
  if (pass.preemption_count > last_pass_ || find_covering_pass(pass) != nullptr)
    return kFullCoverage;
  return entry == passes_.end() ? kNoCoverage : entry->second.coverage;
}

bool ProgramCoverage::has_uncompared_records() const {
  return has_blocked_record_ || has_uncompared_pass_ ||
         std::ranges::any_of(passes_, [this](const auto& entry) {
           return entry.first.preemption_count > last_pass_;
         });
}

ProgramResult ProgramCoverage::count_schedules() const {
  ProgramResult result;
  result.schedule_counts_by_preemptions.resize(size_t{limits_.bound} + 1);
  uint64_t known_prefix_count = 1;
  for (const auto& [id, pass] : passes_) {
    if (id.max_length != sweep_length_) continue;
    const uint32_t number = id.preemption_count;
    result.schedule_counts_by_preemptions[number] = pass.coverage.schedule_count;
    result.schedule_count += pass.coverage.schedule_count;
    known_prefix_count += pass.totals.children.free_switch_count;
    if (number < limits_.bound) known_prefix_count += pass.totals.children.preemption_count;
  }
  for (uint32_t number = 0; number <= last_pass_ && !has_divergence_; ++number) {
    const auto* pass = find_covering_pass({sweep_length_, number});
    if (pass == nullptr || pass->second.totals.blocked_children.free_switch_count > 0) break;
    result.completed_bound = number;
    if (pass->second.totals.blocked_children.preemption_count > 0) break;
    if (number == last_pass_) result.completed_bound = limits_.bound;
  }
  result.is_complete = result.completed_bound == limits_.bound;
  if (!result.is_complete) {
    result.unexplored_prefix_count =
        std::max(known_prefix_count, result.schedule_count + min_unexplored_count_) -
        result.schedule_count;
    result.completed_switches = length_progress_.completed_switches;
    result.next_length_unexplored_count =
        length_progress_.next_length_count -
        std::min(length_progress_.next_length_count, length_progress_.next_length_covered_count);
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
  std::map<uint32_t, Tally> tallies_by_length;
  for (const auto& [id, pass] : passes_)
    tallies_by_length[id.max_length].merge_tally(pass.totals.tally);
  Tally tally;
  for (const auto& [max_length, other] : tallies_by_length) tally.merge_overlapping_tally(other);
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

void ProgramCoverage::add_sampled_bugs(ProgramResult& result) const {
  Tally tally = *interleaved_samples_;
  std::erase_if(tally.bugs, [&](const auto& entry) {
    const BugGroup& group = entry.second;
    const auto is_same = std::bind_front(is_same_bug, std::cref(group));
    return group.kind == Outcome::kTimingAssumption || std::ranges::any_of(result.bugs, is_same);
  });
  attach_outputs(tally);
  std::set<ObjectId> chunk_ids;
  for (auto& [key, group] : tally.bugs) {
    result.sampled_bugs.push_back(std::move(group));
    chunk_ids.insert(example_chunk_ids_.at(key));
  }
  result.sampled_bug_chunk_ids.assign(chunk_ids.begin(), chunk_ids.end());
  merge_exception_groups(result.sampled_bugs);
}

ProgramResult ProgramCoverage::make_result(ProgramResult counts, Tally tally) const {
  ProgramResult result = std::move(counts);
  if (samples_) {
    tally.merge_tally(samples_->totals.tally);
    add_sample_counts(result);
  }
  attach_outputs(tally);
  for (auto& [key, group] : tally.bugs) {
    (is_bug_outcome(group.kind) ? result.bugs : result.timing_assumptions)
        .push_back(std::move(group));
  }
  merge_exception_groups(result.bugs);
  merge_exception_groups(result.timing_assumptions);
  if (interleaved_samples_) add_sampled_bugs(result);
  for (const auto& [location, count] : tally.restricted_loop_counts) {
    result.restricted_loops.push_back(location);
  }
  for (const auto& [location, count] : tally.uninterleaved_race_counts) {
    result.uninterleaved_races.push_back(location);
  }
  for (const auto& [rule, count] : tally.suppression_counts) {
    result.suppressions.push_back({rule, count});
  }
  result.fairness_excluded_choice = tally.fairness_excluded_choice;
  result.reached_loop_limit = tally.reached_loop_limit;
  result.queried_name_mask = tally.queried_name_mask;
  for (const auto& [path, count] : tally.absent_path_counts) result.absent_paths.push_back(path);
  result.has_read_cpu_count = tally.has_read_cpu_count;
  result.has_batched_atomics = tally.has_batched_atomics;
  result.restriction_mask = tally.restriction_mask;
  result.has_switch_points = tally.has_switch_points;
  result.statistics = statistics_;
  result.statistics.reused_count = tally.reused_count;
  return result;
}

}  // namespace heddle
