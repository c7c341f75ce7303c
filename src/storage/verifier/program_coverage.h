// Incremental verification of one program from chunk summaries. The covered keys of each pass are
// partitioned into pieces, and each piece is counted from the first chunk that covered it.
#pragma once

#include <map>
#include <optional>

#include "storage/verifier/chunk_set.h"
#include "storage/verifier/count_correction.h"
#include "storage/verifier/coverage_index.h"
#include "storage/verifier/overlap.h"
#include "storage/verifier/piece_index.h"
#include "storage/verifier/run_verifier.h"

namespace heddle {

class ProgramCoverage {
 public:
  struct Boundary {
    std::vector<uint64_t> path;
    std::string worker_name;
  };

  struct PassState {
    PassCoverage coverage;
    RangeSet repeated;
    PieceIndex pieces;
    // The ancestors' hashes at each piece boundary whose other side is not yet covered.
    std::map<Prefix, Boundary> open_boundaries;
    RangeSummary totals;
    bool is_compared = false;  // It is covered, and so are the passes of its ancestors.

    bool is_covered() const { return coverage.covered.contains(KeyRange{}); }
  };

  using PassMap = std::map<PassId, PassState>;

  explicit ProgramCoverage(const TreeLimits& limits);
  ProgramCoverage(const ProgramCoverage&) = delete;
  ProgramCoverage& operator=(const ProgramCoverage&) = delete;

  // If this returns an overlap, apply_overlap must follow before the next check_passes.
  std::optional<Overlap> add_chunk(const ObjectId& id, const ChunkSummary& summary);
  void apply_overlap(const Overlap& overlap, const OverlapResolution& resolution);

  // Compares fully covered passes with each other, and finds the passes that must be empty and the
  // completed prefix lengths.
  void check_passes();

  const TreeLimits& get_limits() const { return limits_; }
  void mark_finished() { chunk_set_.mark_finished(); }
  const ChunkSet& get_chunk_set() const { return chunk_set_; }
  const PassMap& get_passes() const { return passes_; }
  const ResultStatistics& get_statistics() const { return statistics_; }
  CountCorrection& get_correction() { return correction_; }
  const PassCoverage& get_coverage(PassId pass) const;
  const LengthProgress& get_length_progress() const { return length_progress_; }
  bool has_bug() const { return has_bug_; }
  bool has_sampled_bug() const { return has_sampled_bug_; }  // In an interleaved sample.
  bool has_blocked_record() const { return has_blocked_record_; }
  bool has_divergence() const { return has_divergence_; }

  // Returns the conflicts between two chunks that have been found since the last call.
  std::vector<std::pair<PassId, RecordConflict>> take_conflicts() {
    return std::exchange(conflicts_, {});
  }

  // Whether a chunk has copies of records that no digest has compared with the others.
  bool has_uncompared_records() const;

  // The counts that the summaries give, without findings. The schedule counts are the sweep's. All
  // are exact if the result is complete and there are no uncompared records. Requires check_passes.
  ProgramResult count_schedules() const;
  Tally merge_tallies() const;
  // Groups the blocked records whose prefixes no pass covers, and forgets the others.
  std::vector<BlockedGroup> collect_blocked_groups();

  // Adds the findings of `tally`, the samples and the statistics to `counts`.
  ProgramResult make_result(ProgramResult counts, Tally tally) const;

 private:
  PassState& get_pass(const ChunkScope& scope);
  // Returns the longest fully covered pass that includes `pass`, or null.
  const PassMap::value_type* find_covering_pass(PassId pass) const;
  // The digest of the primary records of `pass`, according to that pass.
  std::optional<uint64_t> find_digest(PassId pass) const;
  // Returns false if the passes for the comparison are not covered.
  bool compare_digests(PassId id, const RangeSummary& totals);
  std::optional<uint32_t> find_completed_length() const;
  void update_length_progress();
  // Adds a chunk that overlaps covered keys or has blocked subtrees.
  Overlap add_partial_chunk(const ObjectId& id, const ChunkSummary& summary, size_t extent_offset);
  void count_piece(const ChunkScope& scope, const KeyRange& range, const RangeSummary& summary,
                   const std::string& worker_name);
  void compare_boundary(const ChunkScope& scope, const Prefix& key, const Boundary& boundary);
  void plan_comparison(PassState& pass, const KeyRange& range, Overlap& overlap) const;
  void add_sample_counts(ProgramResult& result) const;
  void add_sampled_bugs(ProgramResult& result) const;

  TreeLimits limits_;
  ChunkSet chunk_set_;
  PassMap passes_;
  CoverageIndex coverage_index_;
  CountCorrection correction_{chunk_set_, coverage_index_};
  std::optional<PassState> samples_;
  // Their ranges are not compared: they start at random, and an overlap only raises a count.
  std::unique_ptr<Tally> interleaved_samples_;
  // For each of their bugs, the chunk that has its example.
  std::map<std::pair<Outcome, std::string>, ObjectId> example_chunk_ids_;
  // The preemption count of each blocked prefix, and its latest cause.
  std::map<Prefix, std::pair<uint32_t, std::string>> blocked_prefixes_;
  std::string blocked_sample_cause_;  // The latest one.
  std::vector<DivergedPrefix> diverged_samples_;
  uint64_t diverged_sample_count_ = 0;
  uint32_t last_pass_;  // No schedule within the limits has more preemptions.
  const uint32_t sweep_length_;
  LengthProgress length_progress_;
  uint64_t min_unexplored_count_ = 1;
  ResultStatistics statistics_;
  std::vector<std::pair<PassId, RecordConflict>> conflicts_;
  bool has_bug_ = false;
  bool has_sampled_bug_ = false;
  bool has_divergence_ = false;
  bool has_blocked_record_ = false;
  bool has_uncompared_pass_ = false;
};

}  // namespace heddle
