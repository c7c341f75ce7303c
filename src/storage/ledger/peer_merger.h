#pragma once

#include <map>
#include <string>
#include <vector>

#include "rpc/transport.h"
#include "storage/ledger/catalog_replica.h"
#include "storage/ledger/recovery_state.h"
#include "storage/ledger/run_copy.h"

namespace heddle {

// Copies from one peer, in rounds, the catalog records, objects and deletions that this node lacks.
// A round starts once the peer has adopted the replica's incarnation, and includes everything that
// the peer had committed by then. The first round is recovery, and the later ones are background
// repair.
class PeerMerger {
 public:
  PeerMerger(EventLoop& loop, Transport& transport, const StorageNodeOptions& options,
             LocalReplica& replica, CatalogReplica& catalog, TransferQueues& transfers,
             size_t peer_index, PeerProgress& progress);

 private:
  void start_round();
  void handle_epoch(const v1::ExchangeEpochResponse& response);
  void merge_catalog();
  void merge_runs();
  RunCopyContext make_copy_context();
  void merge_deletions();
  void copy_runs();
  void store_writes(std::vector<StoreWrite> writes, const Callback<>& on_done);
  void finish_round(const Result<>& result);

  Transport& transport_;
  const StorageNodeOptions& options_;
  LocalReplica& replica_;
  CatalogReplica& catalog_;
  TransferQueues& transfers_;
  const size_t peer_index_;
  const std::string& peer_name_;
  PeerProgress& progress_;
  bool is_failing_ = false;

  // Progress, in the sequence numbers of the peer's current incarnation.
  Epoch peer_epoch_;
  uint64_t merged_sequence_ = 0;
  uint64_t catalog_cursor_ = 0;
  std::map<std::string, uint64_t> run_cursors_;

  // The current round.
  uint64_t round_sequence_ = 0;
  bool is_peer_caught_up_ = false;
  bool is_peer_catalog_caught_up_ = false;
  bool may_use_reserve_ = false;
  bool is_disk_full_ = false;
  std::vector<v1::StoredRunState> changed_runs_;  // As the peer has them.

  OperationQueue run_queue_;
  TaskScope scope_;
};

}  // namespace heddle
