#pragma once

#include <functional>

#include "base/task_scope.h"
#include "storage/ledger/object_store.h"
#include "storage/ledger/storage_node.h"

namespace heddle {

// Decides whether a store that names no cluster belongs to the cluster of its peers.
//
// Run IDs are random, a run has chunks only after a majority has stored its program, and a node
// keeps the ID of a deleted run. So a store is foreign if no peer that answers knows any of its
// runs, those peers are a majority of the nodes, and one of them has stored results.
class OriginCheck {
 public:
  // Asks the peers until their answers suffice. `on_verdict` runs in a task of its own.
  OriginCheck(EventLoop& loop, Transport& transport, const StorageNodeOptions& options,
              size_t node_index, RunStates runs, std::function<void(bool is_foreign)> on_verdict);

  // Such a request only lists the runs, so a node answers it during its own check too.
  static bool is_check_request(const v1::ExchangeEpochRequest& request) {
    return request.incarnation() == 0;
  }

 private:
  void start_round();
  void handle_response(Result<v1::ExchangeEpochResponse> response);
  void report_verdict(bool is_foreign);

  Transport& transport_;
  const StorageNodeOptions& options_;
  const size_t node_index_;
  const RunStates runs_;
  std::function<void(bool)> on_verdict_;  // Null once the verdict is known.
  size_t pending_peer_count_ = 0;
  size_t unrelated_peer_count_ = 0;
  bool has_peer_results_ = false;
  TaskScope scope_;
};

}  // namespace heddle
