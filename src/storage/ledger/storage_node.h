#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "rpc/transport.h"
#include "storage/ledger/disk.h"
#include "storage/ledger/storage_status.h"

namespace heddle {

struct StorageNodeOptions {
  std::string node_name;
  std::vector<std::string> storage_node_names;  // Its group, in the same order on every node.
  uint32_t group_number = kFirstGroupNumber;
  int64_t repair_interval_ms = 2'000;
  int64_t peer_timeout_ms = 3'000;
  int64_t scrub_interval_ms = 86'400'000;
  uint64_t max_queued_bytes = uint64_t{128} << 20;  // Writes beyond this are refused.
  // For validations, and again for bulk reads. More than the cores would only take CPU time from
  // the threads that answer queries.
  size_t max_bulk_thread_count = SIZE_MAX;
  // Optional. It runs if the store is damaged or does not open. The node then tries again.
  std::function<void(const Error&)> on_store_failure;
  // If set, the node serves and merges nothing before an OriginCheck has accepted its store.
  std::function<void(bool is_foreign)> on_origin_verdict;
  bool is_established = false;  // An earlier process on this store has caught up in this cluster.
};

// One replica of the ledger. The constructor registers the handlers, then the node opens `disk`
// and recovers in the background. Destroying it is equivalent to a crash.
class StorageNode {
 public:
  StorageNode(EventLoop& loop, Transport& transport, std::shared_ptr<Disk> disk,
              StorageNodeOptions options);
  ~StorageNode();

  bool is_caught_up() const;
  // Omits the disk usage.
  StorageStatus get_status() const;
  // Throws kUnavailable, with the remedy, if the disk is full.
  void check_free_space() const;

 private:
  class Service;
  std::unique_ptr<Service> service_;
};

}  // namespace heddle
