#include "storage/verifier/summary_audit.h"

#include <algorithm>

namespace heddle {
namespace {

using PassMap = ProgramCoverage::PassMap;
using PassState = ProgramCoverage::PassState;

void insert_ranges(const std::vector<KeyRange>& ranges, RangeSet& keys) {
  for (const KeyRange& range : ranges) keys.insert(range);
}

// The first key of each covered range, and its ancestors. The chunk of that key has those too.
std::vector<KeyRange> list_begin_paths(const PassState& pass) {
  RangeSet keys;
  for (const KeyRange& range : pass.coverage.covered.get_ranges()) {
    for (Prefix key = range.begin; true; key.pop_back()) {
      keys.insert({key, get_successor_key(key)});
      if (key.empty()) break;
    }
  }
  return keys.get_ranges();
}

// Chooses the keys at which each pass is read.
class ReadPlanner {
 public:
  ReadPlanner(const PassMap& passes, std::optional<PassId> unread_id) : passes_(passes) {
    for (const auto& [id, pass] : passes) {
      if (pass.is_compared) continue;
      const std::vector<KeyRange> begin_paths = list_begin_paths(pass);
      std::vector<KeyRange> stored = pass.coverage.covered.get_ranges();
      std::ranges::copy(begin_paths, std::back_inserter(stored));
      insert_ranges(id == unread_id ? begin_paths : stored, keys_by_pass_[id]);
      read_compared_passes(id, stored);
      if (id == unread_id) {
        read_uncovered_ancestors(id);
      } else if (id.preemption_count >= unread_id->preemption_count) {
        // No digest would compare its records with the primary ones of the unread pass.
        insert_ranges(stored, keys_by_pass_[*unread_id]);
      }
    }
  }

  void select_chunks(const ChunkSet& chunk_set, SummaryAuditPlan& plan) const {
    std::map<size_t, Prefix> end_keys_by_offset;
    for (const auto& [id, keys] : keys_by_pass_) {
      for (const KeyRange& range : keys.get_ranges()) {
        for (PieceIndex::Piece& piece : passes_.at(id).pieces.find_pieces(range, chunk_set)) {
          end_keys_by_offset[piece.extent_offset] = std::move(piece.range.end);
        }
      }
    }
    for (const auto& [offset, end_key] : end_keys_by_offset) {
      ChunkExtent extent = chunk_set.get_extent(offset);
      if (std::exchange(extent.range.end, end_key) != end_key) extent.end_path.clear();
      plan.chunks.add_extent(extent);
      plan.chunk_bytes += extent.size_bytes;
    }
  }

 private:
  // For each preemption count, reads the shortest compared pass that has all records which the
  // compared passes share with `id`.
  void read_compared_passes(PassId id, const std::vector<KeyRange>& ranges) {
    for (uint32_t count = 0; count <= id.preemption_count; ++count) {
      std::optional<PassId> source;
      for (const auto& [other_id, other] : passes_) {
        if (!other.is_compared || other_id.preemption_count != count) continue;
        source = other_id;
        if (other_id >= get_ancestor_pass(id, count)) break;
      }
      if (source) insert_ranges(ranges, keys_by_pass_[*source]);
    }
  }

  // Reads `id` where no other pass has its ancestors as primary records.
  void read_uncovered_ancestors(PassId id) {
    for (uint32_t count = 0; count < id.preemption_count; ++count) {
      RangeSet covered;
      for (const auto& [other_id, other] : passes_) {
        if (other_id.preemption_count == count && other_id >= get_ancestor_pass(id, count)) {
          insert_ranges(other.coverage.covered.get_ranges(), covered);
        }
      }
      insert_ranges(covered.get_gaps(), keys_by_pass_[id]);
    }
  }

  const PassMap& passes_;
  std::map<PassId, RangeSet> keys_by_pass_;
};

void count_pass(PassId id, const RangeSummary& summary, RecordTotals& totals) {
  totals.tally.merge_tally(summary.tally);
  for (uint32_t length = id.preemption_count; length < summary.lengths.size(); ++length) {
    totals.lengths[{length, id.preemption_count}] += summary.lengths[length];
  }
}

void count_record(const EncodedRecord& record, TallyBuilder& builder, RecordTotals& totals) {
  builder.count_record(record);
  totals.lengths[{static_cast<uint32_t>(record.prefix.size()), record.preemption_count}] +=
      {.schedule_count = 1, .children = count_encoded_children(record.spans, record.prefix)};
}

}  // namespace

void RecordTotals::merge_totals(const RecordTotals& other) {
  tally.merge_tally(other.tally);
  for (const auto& [id, summary] : other.lengths) lengths[id] += summary;
}

void SummaryCorrection::merge_correction(const SummaryCorrection& other) {
  omitted.merge_totals(other.omitted);
  repeated.merge_totals(other.repeated);
  ancestor_digest += other.ancestor_digest;
  shared_digest += other.shared_digest;
  has_conflict |= other.has_conflict;
}

std::optional<SummaryAuditPlan> plan_summary_audit(const ProgramCoverage& coverage) {
  if (coverage.has_divergence() || coverage.has_blocked_record()) return std::nullopt;
  const PassMap& passes = coverage.get_passes();
  SummaryAuditPlan plan{coverage.get_limits()};
  for (const auto& [id, pass] : passes) {
    const uint64_t schedule_count = pass.totals.tally.schedule_count;
    if (pass.totals.below_step_limit_count != schedule_count) return std::nullopt;
    plan.counted.tally.merge_examples(pass.totals.tally);
    if (pass.is_compared) {
      plan.compared_lengths[id.preemption_count] = id.max_length;
    } else if (!plan.unread_pass ||
               schedule_count >= passes.at(*plan.unread_pass).totals.tally.schedule_count) {
      plan.unread_pass = id;
    }
  }
  for (const auto& [preemption_count, max_length] : plan.compared_lengths) {
    const PassId id{max_length, preemption_count};
    count_pass(id, passes.at(id).totals, plan.counted);
  }
  if (!plan.unread_pass) return plan;
  const PassState& unread = passes.at(*plan.unread_pass);
  count_pass(*plan.unread_pass, unread.totals, plan.counted);
  plan.unread_ranges = unread.coverage.covered;
  plan.unread_ancestor_digest = unread.totals.ancestor_digest;
  if (const auto compared = plan.compared_lengths.find(plan.unread_pass->preemption_count);
      compared != plan.compared_lengths.end()) {
    plan.unread_shared_digest = unread.totals.sum_lengths(compared->second).digest;
  }
  ReadPlanner(passes, plan.unread_pass).select_chunks(coverage.get_chunk_set(), plan);
  return plan;
}

void SummaryAuditor::add_copies(std::span<const EncodedRecord* const> copies) {
  const EncodedRecord& record = *copies.front();
  if (!range_.contains(record.prefix)) return;
  for (const EncodedRecord* copy : copies.subspan(1)) {
    correction_.has_conflict |= !copy->has_same_result(record);
  }
  // Only the summaries of primary records say whether they have reached the step limit.
  correction_.has_conflict |= !record.has_runnable_children();
  if (correction_.has_conflict) return;

  const uint32_t count = record.preemption_count;
  const auto compared = plan_->compared_lengths.find(count);
  const bool is_in_compared_pass =
      compared != plan_->compared_lengths.end() && record.prefix.size() <= compared->second;
  const PassId unread = plan_->unread_pass.value();
  const bool is_in_unread_pass =
      count <= unread.preemption_count &&
      record.prefix.size() <= get_ancestor_pass(unread, count).max_length &&
      plan_->unread_ranges.contains(record.prefix);
  const bool is_unread_primary = is_in_unread_pass && count == unread.preemption_count;
  if (is_in_unread_pass && !is_unread_primary) correction_.ancestor_digest += record.compute_hash();
  if (is_in_compared_pass && is_unread_primary) {
    correction_.shared_digest += record.compute_hash();
    count_record(record, repeated_builder_, correction_.repeated);
  } else if (!is_in_compared_pass && !is_unread_primary) {
    count_record(record, omitted_builder_, correction_.omitted);
  }
}

std::optional<AuditResult> finish_summary_audit(const SummaryAuditPlan& plan,
                                                const SummaryCorrection& correction) {
  if (correction.has_conflict || correction.ancestor_digest != plan.unread_ancestor_digest ||
      correction.shared_digest != plan.unread_shared_digest) {
    return std::nullopt;
  }
  RecordTotals totals = plan.counted;
  totals.merge_totals(correction.omitted);
  AuditResult result{.tally = std::move(totals.tally)};
  result.tally.subtract_counts(correction.repeated.tally);
  result.counts.schedule_count = result.tally.schedule_count;
  std::vector<uint64_t>& schedule_counts = result.counts.schedule_counts_by_preemptions;
  schedule_counts.resize(size_t{plan.limits.bound} + 1);

  std::map<PassId, int64_t> unexplored_counts{{{0, 0}, 1}};
  const auto add_lengths = [&](const RecordTotals& records, int64_t sign) {
    for (const auto& [id, summary] : records.lengths) {
      const auto [length, count] = id;
      const auto [free_switch_count, preemption_count] =
          summary.children.select_children(plan.limits.get_child_filter(length, count));
      schedule_counts.at(count) += sign * summary.schedule_count;
      unexplored_counts[id] -= sign * static_cast<int64_t>(summary.schedule_count);
      unexplored_counts[{length + 1, count}] += sign * static_cast<int64_t>(free_switch_count);
      unexplored_counts[{length + 1, count + 1}] += sign * static_cast<int64_t>(preemption_count);
    }
  };
  add_lengths(totals, 1);
  add_lengths(correction.repeated, -1);
  for (const auto& [id, prefix_count] : unexplored_counts) {
    if (prefix_count < 0) return std::nullopt;
    result.add_unexplored_prefixes(id.max_length, id.preemption_count, prefix_count);
  }
  result.derive_counts(plan.limits);
  return result;
}

}  // namespace heddle
