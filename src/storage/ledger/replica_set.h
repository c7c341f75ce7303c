// The state that the operations of one LedgerClient share, and those operations.
#pragma once

#include <algorithm>
#include <set>
#include <string>
#include <vector>

#include "base/task_scope.h"
#include "storage/ledger/epoch.h"
#include "storage/ledger/object.h"
#include "storage/ledger/upload_window.h"

namespace heddle {

class ReplicaSet {
 public:
  ReplicaSet(EventLoop& loop, Transport& transport, LedgerClientOptions options);

  size_t get_node_count() const { return node_names.size(); }
  int64_t get_time_ms() const { return scope.get_loop().get_monotonic_time_ms(); }

  // Exponential backoff with jitter, so that 1,000 clients do not retry together.
  int64_t choose_retry_delay_ms(uint32_t retry_count) const;

  // `node_errors` has the last error of each node, or "".
  Error make_quorum_error(std::string_view action,
                          const std::vector<std::string>& node_errors) const;

  // Whether `error` from `node` ends an operation, because no later attempt can reach a majority.
  // `denying_nodes` accumulates, over the operation, the nodes that deny this client access. Such a
  // node, as one of another release, counts as down.
  bool is_permanent_error(const Error& error, size_t node, NodeMask& denying_nodes) const;

  Transport& transport;
  const std::vector<std::string> node_names;
  const int64_t timeout_ms;
  std::vector<uint64_t> unanswered_write_bytes;  // By node.
  std::vector<size_t> unanswered_read_counts;    // By node.
  size_t preferred_node_index;                   // The node that answered the last read first.
  std::optional<int64_t> peak_read_time_ms;      // A decaying maximum over the recent reads.
  std::optional<int64_t> overload_time_ms;       // See LedgerClient::get_overload_time_ms.
  std::set<std::string> reserve_run_ids;         // See LedgerClient::set_reserve_access.
  OperationQueue block_uploads;
  OperationQueue block_downloads;
  UploadWindow content_uploads;
  TaskScope scope;
};

struct QuorumRequest {
  const char* path = nullptr;
  std::string message;
  std::string message_with_content;  // For the nodes that respond with needs_content.
  // From this age on, the write fails once a majority's latest attempts have failed.
  int64_t error_timeout_ms = INT64_MAX;
};

// Sends `request` to all nodes, and succeeds once a majority has acknowledged it in one epoch.
void write_to_quorum(ReplicaSet& replicas, QuorumRequest request, Callback<> on_done);

struct FetchedObject {
  ObjectKind kind = ObjectKind::kChunk;
  std::string content;
};

// Reads and verifies the chunks of `run_id`, or artifact objects if it is empty, from any nodes
// that have them. Fails with kNotFound if a caught-up majority lacks one. Concurrent fetches of
// bulk data should set `spreads_load`, which first asks the node with the fewest unanswered reads.
void fetch_objects(ReplicaSet& replicas, const std::string& run_id, std::vector<ObjectId> ids,
                   Callback<std::vector<FetchedObject>> on_objects, bool spreads_load = false);

}  // namespace heddle
