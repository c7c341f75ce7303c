#pragma once

#include <map>
#include <memory>

#include "storage/verifier/chunk_stream.h"
#include "storage/verifier/summary_audit.h"

namespace heddle {

// What the programs of one run share.
struct AuditContext {
  LedgerClient& ledger;
  const TaskScope& scope;  // Callbacks end when it is destroyed.
  const std::string& run_id;
  OperationQueue& segment_queue;
  uint64_t segment_bytes;
};

// Reads the chunks of `plan` in parallel segments. Yields the value of finish_summary_audit.
void run_summary_audit(const AuditContext& context,
                       const std::shared_ptr<const SummaryAuditPlan>& plan,
                       const Callback<std::optional<AuditResult>>& on_result);

// Audits the growing chunk set of one program. Its segments run in parallel, and a segment whose
// chunks are those of the previous audit is not read again.
class SegmentedAudit {
 public:
  SegmentedAudit(const AuditContext& context, const TreeLimits& limits)
      : context_(context), limits_(limits), calls_(context.scope.get_loop(), 1) {}

  // Calls run one after another.
  void audit_chunks(std::string chunk_set_bytes, Callback<AuditResult> on_result);

 private:
  struct Plan;

  void audit_segments(const std::shared_ptr<Plan>& plan, const Callback<AuditResult>& on_result);
  void add_segment_result(Plan& plan, size_t index, AuditResult result);

  const AuditContext& context_;
  const TreeLimits limits_;
  std::vector<Prefix> begin_keys_;  // Of the last audit's segments. Later ones only add keys.
  std::map<std::string, AuditResult> results_by_digest_;
  OperationQueue calls_;
};

}  // namespace heddle
