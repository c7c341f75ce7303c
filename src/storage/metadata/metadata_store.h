// A key-value store with leases, as etcd provides. It holds the membership of the coordinators.
// Losing it, or reading an old state of it, costs time and changes no answer.
//
// Call the methods on the node's EventLoop. Each callback runs on that loop, exactly once and never
// before the method returns. After kUnavailable, a write may or may not have been applied.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/error.h"

namespace heddle {

// If this key exists, the ledger has the runs that an earlier release kept in the store.
inline constexpr const char* kDisposableMetadataKey = "/heddle/disposable";

using MetadataLeaseId = int64_t;

struct MetadataEntry {
  std::string value;
  MetadataLeaseId lease_id = 0;  // If nonzero, the key is deleted when that lease ends.

  bool operator==(const MetadataEntry&) const = default;
};

using MetadataEntries = std::map<std::string, MetadataEntry>;

class MetadataStore {
 public:
  virtual ~MetadataStore() = default;

  virtual void list_entries(const std::string& prefix, Callback<MetadataEntries> on_done) = 0;
  // Fails with kNotFound if the lease of `entry` has ended.
  virtual void put_entry(const std::string& key, const MetadataEntry& entry,
                         Callback<> on_done) = 0;

  // etcd rounds `ttl_ms` up to whole seconds, and to at least 2.
  virtual void grant_lease(int64_t ttl_ms, Callback<MetadataLeaseId> on_done) = 0;
  // Fails with kNotFound if the lease has ended.
  virtual void renew_lease(MetadataLeaseId lease_id, Callback<> on_done) = 0;
};

}  // namespace heddle
