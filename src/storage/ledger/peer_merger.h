#pragma once

#include <deque>
#include <map>
#include <string>

#include "rpc/transport.h"
#include "storage/ledger/catalog_replica.h"

namespace heddle {

// Whether a round has copied all that a peer had, either of the catalog or of everything.
struct MergeState {
  bool has_merged = false;
  bool has_merged_caught_up_peer = false;  // The peer was caught up at the start of such a round.
};

// Copies from one peer, in rounds, the catalog records, objects and deletions that this node lacks.
// A round starts once the peer has adopted the replica's incarnation, and includes everything that
// the peer had committed by then. The first round is recovery, and the later ones are background
// repair.
class PeerMerger {
 public:
  // The mergers of one replica share `transfers`, so that they do not fetch an object twice.
  PeerMerger(EventLoop& loop, Transport& transport, const StorageNodeOptions& options,
             LocalReplica& replica, CatalogReplica& catalog, OperationQueue& transfers,
             size_t peer_index);

  bool has_finished_round() const { return has_finished_round_; }
  MergeState get_object_state() const { return object_state_; }
  // A round that ends at a full disk has still merged the catalog and the deletions.
  MergeState get_catalog_state() const { return catalog_state_; }

 private:
  void start_round();
  void handle_epoch(const v1::ExchangeEpochResponse& response);
  void merge_catalog();
  void merge_runs();
  // If `page` is of another incarnation than the round, ends the round and returns false.
  bool check_incarnation(const auto& page);
  void merge_next_run();
  void handle_page(const v1::ListEntriesResponse& page);
  void merge_page(const v1::ListEntriesResponse& page);
  void copy_missing_objects(const Callback<>& on_done);
  void store_writes(std::vector<StoreWrite> writes, const Callback<>& on_done);
  void finish_round(const Result<>& result);

  Transport& transport_;
  const StorageNodeOptions& options_;
  LocalReplica& replica_;
  CatalogReplica& catalog_;
  OperationQueue& transfers_;
  const size_t peer_index_;
  const std::string& peer_name_;
  bool has_finished_round_ = false;
  MergeState object_state_;
  MergeState catalog_state_;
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
  std::deque<v1::StoredRunState> remaining_runs_;
  std::deque<v1::LedgerEntry> missing_entries_;

  TaskScope scope_;
};

}  // namespace heddle
