#pragma once

#include <functional>

#include "base/task_scope.h"
#include "storage/ledger/object_store.h"
#include "storage/ledger/storage_node.h"

namespace heddle {

// Decides whether a store that names no cluster belongs to the cluster of its peers.
//
// Run IDs are random, and a node keeps the ID of a deleted run, so two stores of one cluster are
// related: they have a run in common. The first rule that applies decides:
//
//   1. A related peer whose own store is accepted confirms this one.
//   2. An unrelated peer that is established has had every run of its cluster, so this store is
//      foreign. That also holds if the cluster has no run.
//   3. Unchecked stores of another cluster are related too, so nothing else is decided before all
//      peers have answered.
//   4. The store is foreign if an unrelated peer has results, unless that peer is unchecked too and
//      another one is related. An empty peer may have missed every run or lost its disk.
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
  // The answers of one round.
  struct Evidence {
    size_t response_count = 0;
    bool has_related_peer = false;
    bool has_unrelated_results = false;
    bool has_unrelated_accepted_results = false;
    bool has_unrelated_established_peer = false;
  };

  void start_round();
  void handle_response(Result<v1::ExchangeEpochResponse> response);
  void report_verdict(bool is_foreign);

  Transport& transport_;
  const StorageNodeOptions& options_;
  const size_t node_index_;
  const RunStates runs_;
  std::function<void(bool)> on_verdict_;  // Null once the verdict is known.
  size_t pending_peer_count_ = 0;
  Evidence evidence_;
  TaskScope scope_;
};

}  // namespace heddle
