// A linearizable key-value store with leases and watches, as etcd provides. Only coordinators hold
// credentials for it; clients and workers reach its contents through a coordinator.
//
// Call the methods on the node's EventLoop. Each callback runs on that loop, exactly once and never
// before the method returns. After kUnavailable, a write may or may not have been applied.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"

namespace heddle {

using MetadataLeaseId = int64_t;

struct MetadataEntry {
  std::string key;
  std::string value;
  int64_t revision = 0;  // The store's revision at the last write of this key; positive.
  MetadataLeaseId lease_id = 0;
};

struct MetadataTransaction {
  struct Condition {
    std::string key;
    int64_t revision = 0;  // The required MetadataEntry::revision; 0 requires an absent key.
  };
  struct Put {
    std::string key;
    std::string value;
    MetadataLeaseId lease_id = 0;  // If nonzero, the key is deleted when that lease ends.
  };

  // A key may appear at most once in `puts` and `deleted_keys` together.
  std::vector<Condition> conditions;
  std::vector<Put> puts;
  std::vector<std::string> deleted_keys;
};

struct MetadataCommit {
  bool is_committed = false;  // False if a condition failed; then nothing was written.
  int64_t revision = 0;       // The store's revision afterwards, which the written keys have.
};

struct MetadataUpdate {
  bool is_snapshot = false;  // If set, `entries` replaces all that was known under the prefix.
  std::vector<MetadataEntry> entries;
  std::vector<std::string> deleted_keys;  // Disjoint from `entries`.
  int64_t revision = 0;
};

class MetadataStore {
 public:
  using UpdateHandler = std::function<void(const MetadataUpdate&)>;

  virtual ~MetadataStore() = default;

  virtual void get_entry(const std::string& key,
                         Callback<std::optional<MetadataEntry>> on_done) = 0;

  // Fails with kNotFound if a put names a lease that has ended.
  virtual void commit_transaction(MetadataTransaction transaction,
                                  Callback<MetadataCommit> on_done) = 0;

  // etcd rounds `ttl_ms` up to whole seconds, and to at least 2.
  virtual void grant_lease(int64_t ttl_ms, Callback<MetadataLeaseId> on_done) = 0;
  // Fails with kNotFound if the lease has ended.
  virtual void renew_lease(MetadataLeaseId lease_id, Callback<> on_done) = 0;

  // Calls `on_update` with a snapshot of `prefix` and then with each change, in revision order, for
  // the lifetime of this object. After a lost connection or a compaction it sends a new snapshot.
  virtual void watch_prefix(const std::string& prefix, UpdateHandler on_update) = 0;
};

}  // namespace heddle
