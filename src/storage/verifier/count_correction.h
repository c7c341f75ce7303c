// Summaries count the primary records of the covered ranges. The audit also counts the schedules
// that are so far stored only as ancestors, and omits diverged subtrees. A CountCorrection tracks
// that difference for one program by reading the few chunks that can contribute to it.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "storage/verifier/chunk_set.h"
#include "storage/verifier/program_result.h"

namespace heddle {

// A chunk that may contribute to the difference.
struct CorrectionCandidate {
  uint32_t pass = 0;
  bool has_ancestors_in_range = false;
  // The parts of diverged subtrees in which its primary records were counted.
  std::vector<KeyRange> excluded_ranges;
};

struct CorrectionRead {
  size_t extent_offset = 0;
  ObjectId chunk_id;
  CorrectionCandidate candidate;
};

struct CorrectionRecords {
  std::vector<std::pair<uint32_t, Prefix>> ancestors;  // Explored ones, by preemption count.
  uint64_t excluded_count = 0;
};

CorrectionRecords read_correction_records(std::string_view chunk_bytes,
                                          const CorrectionCandidate& candidate);

class CountCorrection {
 public:
  using CoveredRangeGetter = std::function<const RangeSet&(uint32_t pass)>;

  // `chunk_set` must outlive the correction.
  CountCorrection(const ChunkSet& chunk_set, CoveredRangeGetter get_covered_ranges)
      : chunk_set_(chunk_set), get_covered_ranges_(std::move(get_covered_ranges)) {}

  // `has_known_path`: another chunk has the ancestors of range.begin.
  void add_chunk(size_t extent_offset, const CorrectionCandidate& candidate, const KeyRange& range,
                 bool has_known_path);
  // The summaries now count the chunk's primary records in `range`. Call it after add_chunk.
  void add_piece(size_t extent_offset, uint32_t pass, const KeyRange& range);

  // Returns a batch of chunks for apply_read. If it is empty, the correction is current.
  std::vector<CorrectionRead> plan_reads();
  void apply_read(const CorrectionRead& read, const CorrectionRecords& records);

  // These two require a current correction. `result` has the counts of the summaries.
  void correct_counts(ProgramResult& result) const;
  // Makes the corrected counts equal those of `audited`, which is of the same chunks. From then on,
  // the subtrees of its listed divergences add nothing.
  void adopt_audit(const ProgramResult& audited, const ProgramResult& result);

 private:
  bool is_covered_below(uint32_t pass, const auto& key_or_range) const;
  bool is_accounted_for(const Prefix& ancestor, uint32_t pass) const;
  bool needs_read(const CorrectionCandidate& candidate, const ChunkExtent& extent) const;

  const ChunkSet& chunk_set_;
  const CoveredRangeGetter get_covered_ranges_;
  std::map<size_t, CorrectionCandidate> candidates_;  // By extent offset.
  // The preemption counts of the explored schedules that their own pass has not covered.
  std::map<Prefix, uint32_t> uncovered_ancestors_;
  RangeSet diverged_subtrees_;
  std::map<uint32_t, int64_t> count_differences_;  // By preemption count.
};

}  // namespace heddle
