// Moves the objects of one storage group to the others.
//
//   1. A majority of the group stores kClosed, so that the group stops growing.
//   2. Whatever a caught-up majority of it lists is copied, while readers still use the group.
//   3. A majority stores kRetired. Each object that was acknowledged, or that a reader has counted,
//      is now on a node of every retired, caught-up majority. What such a majority has gained since
//      step 2 is copied. The caller then names the successors in the storage map.
//   4. A majority stores kErased, and its nodes delete their objects.
//
// Every step is idempotent, and all progress is on the storage nodes, so a drain may be killed or
// run twice at once.
#pragma once

#include <map>
#include <set>

#include "storage/ledger/replica_groups.h"

namespace heddle {

// One call at a time. After a failure, a later call continues. Destruction ends the call.
class GroupDrain {
 public:
  // `ledger` must have a map in which the group is not active.
  GroupDrain(LedgerClient& ledger, uint32_t group_number);

  uint32_t get_group_number() const { return source_.group_number; }

  // Steps 1 to 3. The objects are then in the groups that are active in the ledger's map.
  void move_objects(const Callback<>& on_done);
  // Step 4. It fails until a majority has deleted its objects.
  void erase_objects(const Callback<>& on_done);

 private:
  struct NodeRuns {
    ReplicaSet* replicas = nullptr;
    size_t node_index = 0;
    v1::StorageStatusResponse status;
  };
  class RunMove;

  void store_state(GroupState state, const Callback<>& on_done);
  // Yields the nodes of `numbers` that answer.
  void query_nodes(const GroupNumbers& numbers, const Callback<std::vector<NodeRuns>>& on_nodes);
  // Yields a caught-up majority of the group that has stored `state`.
  void query_source_majority(GroupState state, const Callback<std::vector<NodeRuns>>& on_nodes);
  void copy_objects(GroupState state, const Callback<>& on_done);
  void move_runs(GroupState state, const std::vector<NodeRuns>& sources,
                 const std::vector<NodeRuns>& targets, const Callback<>& on_done);

  ReplicaGroups& groups_;
  ReplicaSet& source_;
  // By run, the object count and digest of each set of objects that the other groups have.
  std::map<std::string, std::set<std::pair<uint64_t, uint64_t>>> copied_totals_;
  OperationQueue runs_;
  OperationQueue batches_;
  TaskScope scope_;
};

}  // namespace heddle
