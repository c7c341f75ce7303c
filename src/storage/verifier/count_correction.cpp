#include "storage/verifier/count_correction.h"

#include <algorithm>

#include "search/chunk/chunk_reader.h"

namespace heddle {
namespace {

constexpr uint64_t kCorrectionBatchBytes = uint64_t{2} << 20;

}  // namespace

CorrectionRecords read_correction_records(std::string_view chunk_bytes,
                                          const CorrectionCandidate& candidate) {
  CorrectionRecords records;
  for (ChunkReader reader(chunk_bytes); reader.read_record();) {
    const EncodedRecord& record = reader.get_record();
    const auto contains_record = [&](const auto& region) { return region.contains(record.prefix); };
    if (!record.is_explored()) continue;
    if (record.preemption_count < candidate.pass.preemption_count ||
        !contains_record(reader.get_header().range)) {
      records.ancestors.emplace_back(record.preemption_count, record.prefix);
    } else if (std::ranges::any_of(candidate.excluded_regions, contains_record) &&
               std::ranges::none_of(candidate.previously_excluded_regions, contains_record)) {
      ++records.excluded_count;
    }
  }
  return records;
}

bool CountCorrection::is_covered_below(PassId pass, const auto& key_or_range) const {
  for (uint32_t count = pass.preemption_count; count-- > 0;) {
    if (!coverage_.is_covered(get_ancestor_pass(pass, count), key_or_range)) return false;
  }
  return true;
}

void CountCorrection::add_chunk(size_t extent_offset, const CorrectionCandidate& candidate,
                                const KeyRange& range, bool has_known_path) {
  if (!has_known_path ||
      (candidate.has_ancestors_in_range && !is_covered_below(candidate.pass, range))) {
    candidates_.emplace_hint(candidates_.end(), extent_offset, candidate);
  }
}

void CountCorrection::add_piece(size_t extent_offset, PassId pass, const KeyRange& range,
                                const RangeSummary* summary) {
  int64_t& count_difference = count_differences_[pass.preemption_count];
  for (auto next = uncovered_ancestors_.lower_bound(range.begin);
       next != uncovered_ancestors_.end() && next->first < range.end;) {
    const auto ancestor = next++;
    if (ancestor->second != pass.preemption_count || ancestor->first.size() > pass.max_length)
      continue;
    uncovered_ancestors_.erase(ancestor);
    --count_difference;
  }
  std::vector<CoverageIndex::Region> excluded = coverage_.find_shared_regions(pass, range);
  for (KeyRange& diverged : diverged_subtrees_.get_ranges(range))
    excluded.push_back({std::move(diverged)});
  if (unaudited_pieces_) unaudited_pieces_->push_back({extent_offset, pass, range, excluded});
  if (excluded.empty()) return;
  if (summary != nullptr && summary->has_lengths() && excluded.size() == 1 &&
      excluded[0].range == range) {
    count_difference -=
        static_cast<int64_t>(summary->sum_lengths(excluded[0].max_length).schedule_count);
    return;
  }
  CorrectionCandidate& candidate = candidates_[extent_offset];
  candidate.pass = pass;
  std::ranges::move(excluded, std::back_inserter(candidate.excluded_regions));
}

// An extent does not tell the preemption count of `ancestor`, so every possible one is checked.
bool CountCorrection::is_accounted_for(const Prefix& ancestor, PassId pass) const {
  // In the first case, it is in the range of another chunk.
  if (coverage_.is_covered(pass, ancestor) || uncovered_ancestors_.contains(ancestor) ||
      diverged_subtrees_.contains(ancestor)) {
    return true;
  }
  const auto length = static_cast<uint32_t>(ancestor.size());
  for (uint32_t count = 0; count <= std::min(length, pass.preemption_count); ++count) {
    if (!coverage_.is_covered({length, count}, ancestor)) return false;
  }
  return true;
}

bool CountCorrection::needs_read(const CorrectionCandidate& candidate,
                                 const ChunkExtent& extent) const {
  if (!candidate.excluded_regions.empty() ||
      (candidate.has_ancestors_in_range && !is_covered_below(candidate.pass, extent.range))) {
    return true;
  }
  for (Prefix ancestor; ancestor.size() < extent.begin_path.size();
       ancestor.push_back(extent.range.begin.at(ancestor.size()))) {
    if (!is_accounted_for(ancestor, candidate.pass)) return true;
  }
  return false;
}

std::vector<CorrectionRead> CountCorrection::plan_reads() {
  std::vector<CorrectionRead> reads;
  uint64_t byte_count = 0;
  for (auto next = candidates_.begin();
       next != candidates_.end() && byte_count < kCorrectionBatchBytes;) {
    const auto candidate = next++;
    const ChunkExtent extent = chunk_set_.get_extent(candidate->first);
    if (needs_read(candidate->second, extent)) {
      reads.push_back({candidate->first, extent.id, candidate->second});
      byte_count += extent.size_bytes;
    } else {
      candidates_.erase(candidate);
    }
  }
  return reads;
}

void CountCorrection::apply_read(const CorrectionRead& read, const CorrectionRecords& records) {
  for (const auto& [preemption_count, prefix] : records.ancestors) {
    if (!coverage_.is_covered({static_cast<uint32_t>(prefix.size()), preemption_count}, prefix) &&
        !diverged_subtrees_.contains(prefix) &&
        uncovered_ancestors_.emplace(prefix, preemption_count).second) {
      ++count_differences_[preemption_count];
    }
  }
  count_differences_[read.candidate.pass.preemption_count] -=
      static_cast<int64_t>(records.excluded_count);
  candidates_.erase(read.extent_offset);
}

void CountCorrection::correct_counts(ProgramResult& result) const {
  result.schedule_count = 0;
  for (const auto& [preemption_count, difference] : count_differences_) {
    // The sum is negative only if the passes describe different trees.
    const int64_t count = std::max<int64_t>(
        0, static_cast<int64_t>(coverage_.count_primary_records(preemption_count)) + difference);
    result.schedule_counts_by_preemptions.at(preemption_count) = count;
    result.schedule_count += count;
  }
}

CountCorrection::Checkpoint CountCorrection::begin_audit() {
  unaudited_pieces_.emplace();
  Checkpoint checkpoint{count_differences_, uncovered_ancestors_};
  for (auto& [preemption_count, count] : checkpoint.counts) {
    count += static_cast<int64_t>(coverage_.count_primary_records(preemption_count));
  }
  return checkpoint;
}

void CountCorrection::exclude_unaudited_pieces(const RangeSet& subtrees) {
  for (const Piece& piece : *unaudited_pieces_) {
    std::vector<KeyRange> ranges = subtrees.get_ranges(piece.range);
    if (ranges.empty()) continue;
    CorrectionCandidate& candidate = candidates_[piece.extent_offset];
    candidate.pass = piece.pass;
    for (KeyRange& range : ranges) candidate.excluded_regions.push_back({std::move(range)});
    std::ranges::copy(piece.excluded_regions,
                      std::back_inserter(candidate.previously_excluded_regions));
  }
  unaudited_pieces_.reset();
}

// Since the checkpoint, the diverged subtrees have gained the primary records of the newer pieces,
// and the change of their uncovered ancestors.
void CountCorrection::adopt_audit(const Checkpoint& checkpoint, const ProgramResult& audited,
                                  const std::vector<Prefix>& diverged_prefixes) {
  RangeSet subtrees;
  for (const Prefix& prefix : diverged_prefixes) {
    subtrees.insert(get_subtree_range(prefix));
    diverged_subtrees_.insert(get_subtree_range(prefix));
  }
  for (uint32_t count = 0; count < audited.schedule_counts_by_preemptions.size(); ++count) {
    count_differences_[count] +=
        static_cast<int64_t>(audited.schedule_counts_by_preemptions[count]);
  }
  for (const auto& [preemption_count, count] : checkpoint.counts)
    count_differences_[preemption_count] -= count;
  for (const auto& [prefix, preemption_count] : checkpoint.uncovered_ancestors) {
    if (subtrees.contains(prefix)) ++count_differences_[preemption_count];
  }
  std::erase_if(uncovered_ancestors_, [&](const auto& entry) {
    if (!subtrees.contains(entry.first)) return false;
    --count_differences_[entry.second];
    return true;
  });
  exclude_unaudited_pieces(subtrees);
}

}  // namespace heddle
