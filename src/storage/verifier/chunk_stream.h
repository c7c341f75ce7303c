#pragma once

#include <optional>

#include "storage/ledger/replica_set.h"
#include "storage/verifier/run_verifier.h"
#include "storage/verifier/tree_auditor.h"

namespace heddle {

struct AuditRequest {
  std::string run_id;
  TreeLimits limits;
  std::string chunk_set_bytes;
  std::optional<ListingRequest> listing;
};

// Streams a chunk set from the ledger through a TreeAuditor off the loop, fetching one batch of
// chunks while the previous one is merged. It stops when `scope` is destroyed.
void audit_chunk_set(ReplicaSet& replicas, const TaskScope& scope, AuditRequest request,
                     Callback<AuditResult> on_result);

}  // namespace heddle
