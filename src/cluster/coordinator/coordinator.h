// A coordinator node. It holds soft state only; docs/contributors/architecture.md describes the
// protocol.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "cluster/run/cluster_status.h"
#include "rpc/transport.h"
#include "storage/metadata/metadata_store.h"

namespace heddle {

// Sealed runs are deleted, oldest first, while any limit is exceeded. 0 disables a limit.
struct RetentionPolicy {
  int64_t max_age_ms = int64_t{30} * 24 * 3'600'000;
  uint64_t max_stored_bytes = 0;  // Per storage node. The newest sealed run is exempt.
};

struct CoordinatorOptions {
  std::string node_name;
  std::vector<std::string> coordinator_names;   // All of them.
  std::vector<std::string> storage_node_names;  // The first storage group.
  std::vector<std::string> worker_names;        // The configured ones. Others may join too.
  RetentionPolicy retention;
  int64_t membership_ttl_ms = 3'000;  // Of the metadata lease; it bounds the failover time.
  int64_t lease_timeout_ms = 5'000;   // The ranges of a worker that is silent this long expire.
  uint64_t min_spread_record_count = 100'000;  // A run of this size uses every storage group.
  // For tests: if set, it decides whether runs use batches, whatever their sizes.
  std::optional<bool> uses_batches;
  bool runs_checks = true;  // Tests that count the executors of slots turn it off.
  // Optional. An Error that it throws is the answer to the clients that wait for an exploring run.
  EventLoop::Task check_storage;
};

// The constructor registers the handlers and starts the node. Destroying it is a crash.
class Coordinator {
 public:
  Coordinator(EventLoop& loop, Transport& transport, MetadataStore& metadata,
              CoordinatorOptions options);
  ~Coordinator();

  CoordinatorStatus get_status() const;
  // The number of runs that are not sealed, except those whose seal keeps failing.
  size_t get_active_run_count() const;

 private:
  class Service;
  std::unique_ptr<Service> service_;
};

}  // namespace heddle
