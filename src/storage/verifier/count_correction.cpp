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
    const auto contains_record = [&](const KeyRange& range) {
      return range.contains(record.prefix);
    };
    if (!record.is_explored()) continue;
    if (record.preemption_count < candidate.pass || !contains_record(reader.get_header().range)) {
      records.ancestors.emplace_back(record.preemption_count, record.prefix);
    } else if (std::ranges::any_of(candidate.excluded_ranges, contains_record)) {
      ++records.excluded_count;
    }
  }
  return records;
}

bool CountCorrection::is_covered_below(uint32_t pass, const auto& key_or_range) const {
  while (pass > 0 && get_covered_ranges_(pass - 1).contains(key_or_range)) --pass;
  return pass == 0;
}

void CountCorrection::add_chunk(size_t extent_offset, const CorrectionCandidate& candidate,
                                const KeyRange& range, bool has_known_path) {
  if (!has_known_path ||
      (candidate.has_ancestors_in_range && !is_covered_below(candidate.pass, range))) {
    candidates_.emplace_hint(candidates_.end(), extent_offset, candidate);
  }
}

void CountCorrection::add_piece(size_t extent_offset, uint32_t pass, const KeyRange& range) {
  for (auto next = uncovered_ancestors_.lower_bound(range.begin);
       next != uncovered_ancestors_.end() && next->first < range.end;) {
    const auto ancestor = next++;
    if (ancestor->second != pass) continue;
    uncovered_ancestors_.erase(ancestor);
    --count_differences_[pass];
  }
  for (KeyRange& excluded : diverged_subtrees_.get_ranges(range)) {
    CorrectionCandidate& candidate = candidates_[extent_offset];
    candidate.pass = pass;
    candidate.excluded_ranges.push_back(std::move(excluded));
  }
}

// An extent does not tell the preemption count of `ancestor`, so every possible one is checked.
bool CountCorrection::is_accounted_for(const Prefix& ancestor, uint32_t pass) const {
  // In the first case, it is in the range of another chunk.
  return get_covered_ranges_(pass).contains(ancestor) || uncovered_ancestors_.contains(ancestor) ||
         diverged_subtrees_.contains(ancestor) ||
         (ancestor.size() < pass && is_covered_below(ancestor.size() + 1, ancestor));
}

bool CountCorrection::needs_read(const CorrectionCandidate& candidate,
                                 const ChunkExtent& extent) const {
  if (!candidate.excluded_ranges.empty() ||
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
    if (!get_covered_ranges_(preemption_count).contains(prefix) &&
        !diverged_subtrees_.contains(prefix) &&
        uncovered_ancestors_.emplace(prefix, preemption_count).second) {
      ++count_differences_[preemption_count];
    }
  }
  count_differences_[read.candidate.pass] -= static_cast<int64_t>(records.excluded_count);
  candidates_.erase(read.extent_offset);
}

void CountCorrection::correct_counts(ProgramResult& result) const {
  for (const auto& [pass, difference] : count_differences_) {
    uint64_t& count = result.schedule_counts_by_preemptions.at(pass);
    // The sum is negative only if the passes describe different trees.
    const int64_t change = std::max(difference, -static_cast<int64_t>(count));
    count += change;
    result.schedule_count += change;
  }
}

void CountCorrection::adopt_audit(const ProgramResult& audited, const ProgramResult& result) {
  for (const DivergedPrefix& diverged : audited.divergences) {
    diverged_subtrees_.insert(get_subtree_range(diverged.prefix));
  }
  std::erase_if(uncovered_ancestors_,
                [this](const auto& entry) { return diverged_subtrees_.contains(entry.first); });
  for (uint32_t pass = 0; pass < result.schedule_counts_by_preemptions.size(); ++pass) {
    count_differences_[pass] = static_cast<int64_t>(audited.schedule_counts_by_preemptions[pass] -
                                                    result.schedule_counts_by_preemptions[pass]);
  }
}

}  // namespace heddle
