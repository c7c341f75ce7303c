#pragma once

#include <map>

#include "storage/ledger/group_feed.h"

namespace heddle {

// Delivers each chunk of one run once, and only when it is on a majority of one of its groups.
class ChunkFeed {
 public:
  // `on_page` runs during a refresh, so that the caller can take new entries while the next page is
  // in flight.
  ChunkFeed(LedgerClient& ledger, std::string run_id, EventLoop::Task on_page);

  // Sets the groups that the run's record lists, for the refreshes that start afterwards.
  void set_groups(GroupNumbers numbers) { listed_numbers_ = std::move(numbers); }

  // Refreshes the GroupFeed of each group. The value tells whether a caught-up majority of each has
  // answered. Only an outage of the first group is an error, so that the run goes on without
  // another. One call at a time.
  void refresh_entries(const Callback<bool>& on_done);

  // Why the last refresh has not read one of the further groups, or "".
  const std::string& get_group_fault() const { return group_fault_; }

  // The chunks that are on a majority and that the caller has not yet removed.
  std::deque<ChunkEntry>& get_new_entries() { return delivered_.new_entries; }

 private:
  struct Group {
    std::unique_ptr<GroupFeed> feed;
    bool is_refreshing = false;
    uint64_t finished_refresh_number = 0;  // The call during which `result` was requested.
    Result<bool> result = true;
  };

  void start_group(Group& group);
  void finish_refresh();

  ReplicaGroups& groups_;
  const std::string run_id_;
  const EventLoop::Task on_page_;
  GroupNumbers listed_numbers_;
  DeliveredChunks delivered_;
  std::map<uint32_t, Group> groups_by_number_;
  uint64_t refresh_number_ = 0;
  Callback<bool> on_refreshed_;  // Set during a refresh.
  bool awaits_failing_groups_ = false;
  std::string group_fault_;
  TaskScope scope_;
};

}  // namespace heddle
