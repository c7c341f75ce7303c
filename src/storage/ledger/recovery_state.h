// What a storage node may serve after its start.
//
// A node cannot tell that its disk is old, so every start is a recovery:
//
//   1. The node opens its store, and salvages it if it is damaged (open_action.h).
//   2. A store without a cluster mark passes an OriginCheck.
//   3. One PeerMerger per peer copies, in rounds, what the node lacks, and records each round here.
//   4. The node is serving once it has merged from every peer that is up, and forms a majority with
//      those. It then takes writes and lists its chunks.
//   5. It is caught up once the merged peers intersect every majority that it was part of. Only
//   then
//      does an absence from its store mean anything.
//
// A round that ends at a full disk has merged the catalog, so that can be caught up by itself.
#pragma once

#include <cstddef>
#include <vector>

namespace heddle {

// Whether a round has copied all that a peer had, either of the catalog or of everything.
struct MergeState {
  bool has_merged = false;
  bool has_merged_caught_up_peer = false;  // The peer was caught up at the start of such a round.

  void record_merge(bool is_peer_caught_up) {
    has_merged = true;
    has_merged_caught_up_peer |= is_peer_caught_up;
  }
};

struct PeerProgress {
  bool has_finished_round = false;  // Successfully or not.
  MergeState objects;
  MergeState catalog;
};

// The recovery of one incarnation of a node.
class RecoveryState {
 public:
  explicit RecoveryState(size_t peer_count) : peers_(peer_count) {}

  std::vector<PeerProgress>& get_peers() { return peers_; }

  // For a store that has every write which the incarnation of `previous` had synced.
  void inherit_state(const RecoveryState& previous);

  bool is_serving() const { return was_caught_up_ || forms_majority(&PeerProgress::objects); }
  bool is_caught_up() const { return was_caught_up_ || has_caught_up(&PeerProgress::objects); }
  bool is_catalog_caught_up() const {
    return was_caught_up_ || was_catalog_caught_up_ || has_caught_up(&PeerProgress::catalog);
  }

 private:
  size_t count_peers(MergeState PeerProgress::*part, bool MergeState::*condition) const;
  bool forms_majority(MergeState PeerProgress::*part) const;
  bool has_caught_up(MergeState PeerProgress::*part) const;

  std::vector<PeerProgress> peers_;
  bool was_caught_up_ = false;
  bool was_catalog_caught_up_ = false;
};

}  // namespace heddle
