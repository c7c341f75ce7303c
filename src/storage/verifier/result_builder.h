#pragma once

#include "storage/ledger/replica_set.h"
#include "storage/verifier/program_coverage.h"
#include "storage/verifier/tree_auditor.h"

namespace heddle {

// Builds the result of one program, reading chunks where its summaries do not suffice. One call at
// a time, and `coverage` must not change during it. Callbacks end when `scope` is destroyed.
class ResultBuilder {
 public:
  ResultBuilder(ReplicaSet& replicas, const TaskScope& scope, const std::string& run_id,
                ProgramCoverage& coverage)
      : replicas_(replicas), scope_(scope), run_id_(run_id), coverage_(coverage) {}

  // See RunVerifier.
  void build_live_result(const Callback<ProgramResult>& on_result);
  void build_exact_result(const Callback<ProgramResult>& on_result);

 private:
  bool needs_audit(const ProgramResult& summarized, bool is_exact) const;
  // Continues build_live_result with a current correction.
  void finish_live_result(const ProgramResult& summarized,
                          const Callback<ProgramResult>& on_result);
  void update_correction(const Callback<>& on_done);
  void run_audit(const Callback<ProgramResult>& on_result);

  ReplicaSet& replicas_;
  const TaskScope& scope_;
  const std::string& run_id_;
  ProgramCoverage& coverage_;
  AuditResult audit_;
  std::pair<size_t, bool> audited_state_;  // The size of the chunk set, and whether it is finished.
  // Until then, live results take their findings from audit_ even if there are newer chunks.
  int64_t audit_expiry_time_ms_ = 0;
};

}  // namespace heddle
