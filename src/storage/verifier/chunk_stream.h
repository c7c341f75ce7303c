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

struct StreamRequest {
  std::string run_id;
  std::vector<RecordSource> sources;
  std::shared_ptr<RecordSink> sink;
  std::function<bool()> is_closed;  // Optional. If it holds, the stream ends early.
};

// Passes the records of the sources to the sink off the loop, fetching one batch of chunks while
// the previous one is merged. It stops when `scope` is destroyed.
void stream_records(LedgerClient& ledger, const TaskScope& scope, StreamRequest request,
                    Callback<> on_done);

// Streams a segment through a TreeAuditor.
void audit_segment(LedgerClient& ledger, const TaskScope& scope, AuditRequest request,
                   const Callback<AuditResult>& on_result);

// Writes request.listing for a whole chunk set, which replaces the request's segment.
void list_chunk_set(LedgerClient& ledger, const TaskScope& scope, AuditRequest request,
                    std::string chunk_set_bytes, const Callback<>& on_done);

}  // namespace heddle
