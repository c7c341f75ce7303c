// The state that the operations of one LedgerClient share, and the operations that span groups.
#pragma once

#include <map>
#include <set>

#include "proto/storage.pb.h"
#include "storage/ledger/replica_set.h"

namespace heddle {

class ReplicaGroups {
 public:
  ReplicaGroups(EventLoop& loop, Transport& transport, LedgerClientOptions options);

  // The reference stays valid. `number` must be that of the first group or of one in the map.
  ReplicaSet& get_replicas(uint32_t number) { return replicas_by_group_.at(number); }
  bool has_group(uint32_t number) const { return replicas_by_group_.contains(number); }
  // Returns the groups with at most `max_state`, with the first.
  GroupNumbers list_groups(GroupState max_state) const;

  const StorageMap& get_map() const { return map_; }
  // Ignores a map that is not newer.
  void update_map(const StorageMap& map);
  // Gets a map with every change from before the call. `on_done` may run before this returns.
  void refresh_map(const Callback<>& on_done);
  // The same in the background, at most once a second.
  void request_map();

  Transport& transport;
  const LedgerClientOptions options;
  std::set<std::string> reserve_run_ids;              // See LedgerClient::set_reserve_access.
  std::map<std::string, GroupNumbers> groups_by_run;  // As in StoragePlacement.
  // By run, when a write last found no group. It is empty while the cluster has one group.
  std::map<std::string, int64_t> refusal_times_ms;
  OperationQueue block_uploads;
  OperationQueue block_downloads;
  TaskScope scope;

 private:
  void add_group(uint32_t number, const std::vector<std::string>& node_names);

  StorageMap map_;
  std::map<uint32_t, ReplicaSet> replicas_by_group_;
  std::optional<int64_t> map_request_time_ms_;
};

// The groups that a write may use. They are listed anew for each attempt, since the map may change.
struct GroupChoice {
  std::function<GroupNumbers()> list_groups;  // The preferred one first. Each must be known.
  bool prefers_least_busy = false;
  EventLoop::Task request_groups;  // Optional. It runs when a group refuses and no other is left.
};

// Any active group: the least busy one for chunks. Blocks go to the lowest, so that runs share
// them.
GroupChoice choose_any_group(ReplicaGroups& groups, bool has_chunks);
// The least busy active group of the run, as `groups_by_run` has them.
GroupChoice choose_run_group(ReplicaGroups& groups, const std::string& run_id);
// The group `number`, in which a reader has found a chunk, or else an active one of `run_numbers`.
GroupChoice choose_write_back_group(ReplicaGroups& groups, uint32_t number,
                                    GroupNumbers run_numbers);

// Writes `request` to a majority of one group, and moves on to another if that fails.
void write_to_any_group(ReplicaGroups& groups, GroupChoice choice, QuorumRequest request,
                        Callback<> on_done);

// Whether a recent write to the group has failed, so that others are preferred.
bool has_recent_write_failure(const ReplicaSet& replicas);

struct FetchedObject {
  ObjectKind kind = ObjectKind::kChunk;
  std::string content;
};

// Reads and verifies the chunks of `run_id`, or artifact objects if it is empty, from any nodes
// that have them. Fails with kNotFound if a caught-up majority of every group lacks one.
// `is_bulk` is as in LedgerClient::get_chunks.
void fetch_objects(ReplicaGroups& groups, const std::string& run_id, std::vector<ObjectId> ids,
                   Callback<std::vector<FetchedObject>> on_objects, bool is_bulk = false);
// The same from one group. Fails with kUnavailable if the group is retired and lacks an object.
void fetch_objects(ReplicaSet& replicas, const std::string& run_id, std::vector<ObjectId> ids,
                   Callback<std::vector<FetchedObject>> on_objects);

Error make_moved_objects_error(const ReplicaSet& replicas);

// Adds `chunks` to `request`, which has the run ID and the flags.
QuorumRequest make_chunk_write(v1::PutObjectRequest request, std::vector<v1::StorageObject> chunks);
// The same for a block or an index. A large content is sent only to the nodes that lack it.
QuorumRequest make_block_write(v1::PutObjectRequest request, v1::StorageObject block);

}  // namespace heddle
