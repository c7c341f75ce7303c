#pragma once

#include <optional>

#include "base/task_scope.h"
#include "storage/verifier/audit_plan.h"
#include "storage/verifier/run_verifier.h"
#include "storage/verifier/tree_auditor.h"

namespace heddle {

struct AuditRequest {
  std::string run_id;
  TreeLimits limits;
  bool is_finished = false;  // As in ChunkSet.
  AuditSegment segment;
  std::optional<ListingRequest> listing;
};

// Streams a segment from the ledger through a TreeAuditor off the loop, fetching one batch of
// chunks while the previous one is merged. It stops when `scope` is destroyed.
void audit_segment(LedgerClient& ledger, const TaskScope& scope, AuditRequest request,
                   Callback<AuditResult> on_result);

// Writes request.listing for a whole chunk set, which replaces the request's segment.
void list_chunk_set(LedgerClient& ledger, const TaskScope& scope, AuditRequest request,
                    std::string chunk_set_bytes, const Callback<>& on_done);

}  // namespace heddle
