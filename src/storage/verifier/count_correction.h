// Summaries count the primary records of the covered ranges of each pass. The audit also counts the
// schedules that are so far stored only as ancestors, counts a schedule once even if passes of
// several lengths cover it, and omits diverged subtrees. A CountCorrection tracks that difference
// for one program by reading the few chunks that can contribute to it.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "search/chunk/chunk_summary.h"
#include "storage/verifier/chunk_set.h"
#include "storage/verifier/coverage_index.h"
#include "storage/verifier/program_result.h"

namespace heddle {

// A chunk that may contribute to the difference.
struct CorrectionCandidate {
  PassId pass;
  bool has_ancestors_in_range = false;
  // Where its primary records were counted although they are diverged or counted by another pass.
  std::vector<CoverageIndex::Region> excluded_regions;
  std::vector<CoverageIndex::Region> previously_excluded_regions;  // By an earlier read.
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
  // The corrected state at the start of an audit.
  struct Checkpoint {
    std::map<uint32_t, int64_t> counts;  // By preemption count.
    std::map<Prefix, uint32_t> uncovered_ancestors;
  };

  // The arguments must outlive the correction.
  CountCorrection(const ChunkSet& chunk_set, const CoverageIndex& coverage)
      : chunk_set_(chunk_set), coverage_(coverage) {}

  // `has_known_path`: another chunk has the ancestors of range.begin.
  void add_chunk(size_t extent_offset, const CorrectionCandidate& candidate, const KeyRange& range,
                 bool has_known_path);
  // The summaries now count the chunk's primary records in `range`. Call it after add_chunk.
  // `summary` is that of `range`, or null if it is not known yet.
  void add_piece(size_t extent_offset, PassId pass, const KeyRange& range,
                 const RangeSummary* summary);

  // Returns a batch of chunks for apply_read. If it is empty, the correction is current.
  std::vector<CorrectionRead> plan_reads();
  void apply_read(const CorrectionRead& read, const CorrectionRecords& records);

  // These three require a current correction. The first sets the schedule counts of `result`.
  void correct_counts(ProgramResult& result) const;
  // Starts an audit of the present chunks. It replaces any earlier one.
  Checkpoint begin_audit();
  // Makes the corrected counts those of `audited` plus the newer schedules, once the correction is
  // current again. The subtrees of `diverged_prefixes` add nothing.
  void adopt_audit(const Checkpoint& checkpoint, const ProgramResult& audited,
                   const std::vector<Prefix>& diverged_prefixes);

 private:
  struct Piece {
    size_t extent_offset = 0;
    PassId pass;
    KeyRange range;
    std::vector<CoverageIndex::Region> excluded_regions;
  };

  void exclude_unaudited_pieces(const RangeSet& subtrees);
  bool is_covered_below(PassId pass, const auto& key_or_range) const;
  bool is_accounted_for(const Prefix& ancestor, PassId pass) const;
  bool needs_read(const CorrectionCandidate& candidate, const ChunkExtent& extent) const;

  const ChunkSet& chunk_set_;
  const CoverageIndex& coverage_;
  std::map<size_t, CorrectionCandidate> candidates_;  // By extent offset.
  // The preemption counts of the explored schedules that are primary in no covered range.
  std::map<Prefix, uint32_t> uncovered_ancestors_;
  RangeSet diverged_subtrees_;
  std::optional<std::vector<Piece>> unaudited_pieces_;  // Set from begin_audit to adopt_audit.
  std::map<uint32_t, int64_t> count_differences_;       // By preemption count.
};

}  // namespace heddle
