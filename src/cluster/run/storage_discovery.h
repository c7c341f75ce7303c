// How a running cluster learns of a storage group: its nodes tell a coordinator, which stores the
// group in the catalog, and everybody else asks the coordinators.
#pragma once

#include "base/task_scope.h"
#include "storage/ledger/ledger_client.h"

namespace heddle {

// Returns the value of LedgerClientOptions::read_storage_map for a worker or a client.
std::function<void(Callback<StorageMap>)> make_storage_map_reader(
    Transport& transport, std::vector<std::string> coordinator_names);

// Runs in each node of a further group.
class GroupAnnouncer {
 public:
  // Once `is_caught_up` holds, the group's nodes agree on their names. It then asks the
  // coordinators in turn until one has stored or refused the group.
  GroupAnnouncer(EventLoop& loop, Transport& transport, std::vector<std::string> coordinator_names,
                 StorageGroup group, std::string node_name, std::function<bool()> is_caught_up);

 private:
  void announce_group();

  Transport& transport_;
  const std::vector<std::string> coordinator_names_;
  const StorageGroup group_;
  const std::string node_name_;
  const std::function<bool()> is_caught_up_;
  size_t attempt_count_ = 0;
  TaskScope scope_;
};

}  // namespace heddle
