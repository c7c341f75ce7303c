// What a LedgerClient knows of the nodes of one storage group, and its writes to them.
#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "base/task_scope.h"
#include "storage/ledger/epoch.h"
#include "storage/ledger/object.h"
#include "storage/ledger/upload_window.h"

namespace heddle {

struct UploadRefusal {
  int64_t retry_time_ms = 0;  // When the next upload may be sent.
  std::string error;
};

class ReplicaSet {
 public:
  ReplicaSet(EventLoop& loop, Transport& transport, uint32_t group_number,
             std::vector<std::string> node_names, int64_t timeout_ms);

  size_t get_node_count() const { return node_names.size(); }
  int64_t get_time_ms() const { return scope.get_loop().get_monotonic_time_ms(); }

  // Exponential backoff with jitter, so that 1,000 clients do not retry together.
  int64_t choose_retry_delay_ms(uint32_t retry_count) const;
  // Listings have few clients, and a command waits for them, so their backoff ends sooner.
  int64_t choose_listing_delay_ms(uint32_t retry_count) const {
    return choose_retry_delay_ms(std::min(retry_count, 3U));
  }

  // `node_errors` has the last error of each node, or "".
  Error make_quorum_error(std::string_view action,
                          const std::vector<std::string>& node_errors) const;

  // Whether `error` from `node` ends an operation, because no later attempt can reach a majority.
  // `denying_nodes` accumulates, over the operation, the nodes that deny this client access. Such a
  // node, as one of another release, counts as down.
  bool is_permanent_error(const Error& error, size_t node, NodeMask& denying_nodes) const;

  Transport& transport;
  const uint32_t group_number;
  const std::vector<std::string> node_names;
  const int64_t timeout_ms;
  std::vector<uint64_t> unanswered_write_bytes;  // By node.
  std::vector<size_t> unanswered_read_counts;    // By node.
  std::map<size_t, uint64_t> available_bytes;    // By node, as it last told.
  // By node and run, while the node refuses the run's uploads.
  std::map<std::pair<size_t, std::string>, UploadRefusal> upload_refusals;
  size_t preferred_node_index;                   // The node that answered the last read first.
  std::optional<int64_t> peak_read_time_ms;      // A decaying maximum over the recent reads.
  std::optional<int64_t> overload_time_ms;       // See LedgerClient::get_overload_time_ms.
  size_t running_write_count = 0;                // Of those that could have gone to another group.
  std::optional<int64_t> write_failure_time_ms;  // Of the last such write, if it has failed.
  std::optional<int64_t> slow_write_time_ms;     // The same if it was slow.
  UploadWindow content_uploads;
  TaskScope scope;
};

struct QuorumRequest {
  const char* path = nullptr;
  std::string message;
  std::string message_with_content;  // For the nodes that respond with needs_content.
  // From this age on, the write fails once a majority's latest attempts have failed.
  int64_t error_timeout_ms = INT64_MAX;
  // Set for new chunks. A node that refuses those gets only about one such write a second.
  std::string upload_run_id;
};

// Sends `request` to all nodes, and succeeds once a majority has acknowledged it in one epoch.
void write_to_quorum(ReplicaSet& replicas, QuorumRequest request, Callback<> on_done);

// The same. While a majority refuses the request, the write fails early if `has_alternative` holds.
void write_to_quorum(ReplicaSet& replicas, std::shared_ptr<const QuorumRequest> request,
                     std::function<bool()> has_alternative, Callback<> on_done);

}  // namespace heddle
