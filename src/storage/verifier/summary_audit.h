// The audit of a program from the totals of its passes, and from few of its chunks.
//
// The totals count the covered passes that check_passes has compared, and the largest other pass,
// the *unread* one. The audit reads the remaining passes, and the records that two passes share.
// It thereby finds the records that the totals count twice or not at all, and the digests that the
// unread pass must have. The unexplored prefixes are the children of all records, less the records.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "storage/verifier/audit_result.h"
#include "storage/verifier/program_coverage.h"
#include "storage/verifier/record_sink.h"

namespace heddle {

// An aggregate of distinct explored records.
struct RecordTotals {
  Tally tally;
  std::map<PassId, LengthSummary> lengths;  // By exact prefix length and preemption count.

  void merge_totals(const RecordTotals& other);
};

// A copy of what the audit needs of a ProgramCoverage.
struct SummaryAuditPlan {
  TreeLimits limits;
  ChunkSet chunks;  // Those to read. A range ends where the needed records do.
  uint64_t chunk_bytes = 0;
  RecordTotals counted;
  std::map<uint32_t, uint32_t> compared_lengths;  // The longest compared pass by preemption count.
  std::optional<PassId> unread_pass;
  RangeSet unread_ranges;
  uint64_t unread_ancestor_digest = 0;
  uint64_t unread_shared_digest = 0;  // Of its primary records that a compared pass has too.
};

// Returns nothing if a record is diverged or blocked, or has reached the step limit. Requires
// check_passes.
std::optional<SummaryAuditPlan> plan_summary_audit(const ProgramCoverage& coverage);

// What the records of a part of the key space add to a plan.
struct SummaryCorrection {
  RecordTotals omitted;
  RecordTotals repeated;
  uint64_t ancestor_digest = 0;
  uint64_t shared_digest = 0;
  bool has_conflict = false;

  void merge_correction(const SummaryCorrection& other);
};

// Receives the records of the plan's chunks, and ignores those outside `range`.
class SummaryAuditor final : public RecordSink {
 public:
  SummaryAuditor(std::shared_ptr<const SummaryAuditPlan> plan, KeyRange range)
      : plan_(std::move(plan)), range_(std::move(range)) {}

  void add_copies(std::span<const EncodedRecord* const> copies) override;
  const SummaryCorrection& get_correction() const { return correction_; }

 private:
  const std::shared_ptr<const SummaryAuditPlan> plan_;
  const KeyRange range_;
  SummaryCorrection correction_;
  TallyBuilder omitted_builder_{correction_.omitted.tally};
  TallyBuilder repeated_builder_{correction_.repeated.tally};
};

// `correction` is of the whole key space. Returns what a TreeAuditor would for all chunks, or
// nothing if two copies of a record differ.
std::optional<AuditResult> finish_summary_audit(const SummaryAuditPlan& plan,
                                                const SummaryCorrection& correction);

}  // namespace heddle
