#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <string>
#include <vector>

#include "storage/ledger/replica_groups.h"

namespace heddle {

struct ChunkEntry {
  std::string_view id;
  std::string_view summary;                       // An encoded ChunkSummary.
  std::shared_ptr<const std::string> page_bytes;  // The storage of the views.
};

// What the feeds of one run's groups share, so that a chunk in two groups counts once.
struct DeliveredChunks {
  absl::flat_hash_set<ObjectKey> keys;
  std::deque<ChunkEntry> new_entries;  // Those that the reader has not yet removed.
};

// Delivers each chunk that one group has of one run, once it is on a majority of that group.
class GroupFeed {
 public:
  // `on_page` runs during a refresh, so that the caller can take new entries while the next page is
  // in flight.
  GroupFeed(ReplicaGroups& groups, uint32_t group_number, std::string run_id,
            DeliveredChunks& delivered, EventLoop::Task on_page);

  // Lists a majority of the nodes to their end. A chunk that only some of them have is written back
  // to a majority, of this group or else of one that the run lists in `run_numbers`, unless a
  // caught-up majority lacks it. The value tells whether the listed majority was caught up. It
  // fails if a node is retired. One call at a time.
  void refresh_entries(GroupNumbers run_numbers, const Callback<bool>& on_done);

 private:
  enum class ListingState : uint8_t { kRunning, kFailed, kFinished, kFinishedCaughtUp };

  struct NodeListing {
    uint64_t cursor = 0;
    bool has_pending_request = false;
    int64_t request_time_ms = 0;
    ListingState state = ListingState::kRunning;  // In the current round.
  };

  struct MinorityChunk {
    NodeMask holders = 0;
    ChunkEntry entry;
  };

  // Chunks that share one read and one write.
  struct WriteBack {
    size_t holder = 0;
    std::vector<ObjectId> ids;
    uint64_t size_bytes = 0;
  };

  struct Page;

  static Page parse_page(const std::string& response_bytes);

  // Lists a majority, and with `awaits_all_nodes` every other node that responds in time.
  void list_nodes(bool awaits_all_nodes, Callback<bool> on_done);
  void start_round();
  void request_page(size_t node);
  void handle_page(size_t node, uint64_t round_number, Result<Page> page);
  void advance_cursor(size_t node, const v1::ListChunksResponse& page);
  void add_entries(size_t node, const Page& page);
  void evaluate_round();
  // The time for which the current round still waits for nodes beyond a majority.
  int64_t get_remaining_wait_ms() const;
  // Whether a caught-up majority lacks `chunk`, so that it was not acknowledged before the round.
  bool is_absent_from_majority(const MinorityChunk& chunk) const;
  // Those that a node of the listed majority has, sorted.
  std::vector<ObjectId> list_minority_chunks() const;
  // Omits the chunks of `ids` that need no write-back. Throws kCorruptData.
  std::vector<WriteBack> plan_write_backs(const std::vector<ObjectId>& ids);
  void write_back_chunks(const WriteBack& batch, const Callback<>& on_done);
  void deliver_chunk(const ObjectKey& key);

  ReplicaGroups& groups_;
  ReplicaSet& replicas_;
  const std::string run_id_;
  GroupNumbers run_numbers_;
  DeliveredChunks& delivered_;
  const EventLoop::Task on_page_;
  std::vector<NodeListing> listings_;
  std::vector<Epoch> epochs_;  // Of each node's last page.
  std::vector<std::string> errors_;

  absl::flat_hash_map<ObjectKey, MinorityChunk> minority_chunks_;

  Callback<bool> on_listed_;  // Set while a refresh is listing.
  bool awaits_all_nodes_ = false;
  uint64_t round_number_ = 0;
  uint32_t retry_count_ = 0;
  NodeMask denying_nodes_ = 0;
  int64_t deadline_ms_ = 0;
  OperationQueue write_backs_;
  TaskScope scope_;
};

}  // namespace heddle
