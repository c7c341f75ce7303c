#pragma once

#include "storage/verifier/program_coverage.h"
#include "storage/verifier/segmented_audit.h"

namespace heddle {

// Builds the result of one program, reading chunks where its summaries do not suffice.
class ResultBuilder {
 public:
  // Yields the exact result of the chunks at its creation. `coverage` may change meanwhile.
  using DeferredResult = std::function<void(const Callback<ProgramResult>&)>;

  using ConflictHandler = std::function<void(PassId, const RecordConflict&)>;

  // `on_conflict` runs once, when an audit first finds a conflict. The digests that compare two
  // passes name no record and no worker.
  ResultBuilder(const AuditContext& context, ProgramCoverage& coverage, ConflictHandler on_conflict)
      : context_(context), coverage_(coverage), on_conflict_(std::move(on_conflict)) {}

  // As in RunVerifier. One call at a time, and `coverage` must not change during it. An audit that
  // has not ended at `deadline_ms` continues in the background, for a later call.
  void build_live_result(int64_t deadline_ms, const Callback<ProgramResult>& on_result);

  // Returns what build_live_result would yield, or null. Discard it after each change of
  // `coverage`.
  const ProgramResult* find_live_result() const { return live_result_.get(); }
  void discard_live_result() { live_result_.reset(); }

  // Returns the exact result, or a function for it if that needs an audit. Throws kInternal.
  std::variant<ProgramResult, DeferredResult> prepare_exact_result();

 private:
  // The audits behind the live results of a program whose summaries do not suffice.
  struct LiveAudits {
    // The running audit, or the one that has ended but is not adopted.
    std::optional<CountCorrection::Checkpoint> checkpoint;
    std::optional<AuditResult> unadopted;
    ChunkSet::Version started_version;
    Callback<> on_end;  // Of the call that waits for it.

    AuditResult adopted;
    ChunkSet::Version adopted_version;
    int64_t expiry_time_ms = 0;  // Until then, newer chunks start no audit of a diverged program.
  };

  bool needs_audit(const ProgramResult& summarized, bool is_exact) const;
  // Returns a function that audits the present chunks. `coverage` may change meanwhile.
  std::function<void(const Callback<AuditResult>&)> prepare_audit();
  // Continues build_live_result with a current correction.
  void finish_live_result(const ProgramResult& summarized, int64_t deadline_ms,
                          const Callback<ProgramResult>& on_result);
  ProgramResult make_provisional_result(const ProgramResult& summarized) const;
  void start_live_audit();
  void wait_for_live_audit(int64_t deadline_ms, const Callback<>& on_done);
  void update_correction(const Callback<>& on_done);

  const AuditContext& context_;
  ProgramCoverage& coverage_;
  ConflictHandler on_conflict_;  // Null once it has run.
  // The last one, if it needed no audit and has no outputs, which can be large.
  std::unique_ptr<ProgramResult> live_result_;
  // Most programs need neither.
  std::unique_ptr<SegmentedAudit> audit_;
  std::unique_ptr<LiveAudits> live_;
};

}  // namespace heddle
