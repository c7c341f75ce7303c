// The metadata store without etcd, for one machine, tests and simulations.
#pragma once

#include <map>
#include <memory>

#include "base/event_loop.h"
#include "storage/metadata/metadata_store.h"

namespace heddle {

// The state that one or more MemoryMetadataStore objects share. The methods are the synchronous
// forms of those in MetadataStore. Not thread-safe.
class MetadataDatabase {
 public:
  // Leases expire by the clock of `loop`, which must run no task after this object's destruction.
  explicit MetadataDatabase(EventLoop& loop, MetadataEntries entries = {})
      : loop_(loop), entries_(std::move(entries)) {}

  MetadataEntries list_entries(const std::string& prefix) const;
  void put_entry(const std::string& key, const MetadataEntry& entry);
  MetadataLeaseId grant_lease(int64_t ttl_ms);
  void renew_lease(MetadataLeaseId lease_id);
  // Removes all keys and leases, as the loss of the store does.
  void erase_contents();

 private:
  struct Lease {
    int64_t ttl_ms = 0;
    int64_t renewal_count = 0;
  };

  Lease& get_lease(MetadataLeaseId lease_id);
  void expire_lease(MetadataLeaseId lease_id);

  EventLoop& loop_;
  MetadataEntries entries_;
  std::map<MetadataLeaseId, Lease> leases_;
  MetadataLeaseId last_lease_id_ = 0;
};

// One node's connection to a MetadataDatabase. Destruction drops its pending callbacks.
class MemoryMetadataStore final : public MetadataStore {
 public:
  MemoryMetadataStore(EventLoop& loop, MetadataDatabase& database)
      : loop_(loop), database_(database) {}

  void list_entries(const std::string& prefix, Callback<MetadataEntries> on_done) override;
  void put_entry(const std::string& key, const MetadataEntry& entry, Callback<> on_done) override;
  void grant_lease(int64_t ttl_ms, Callback<MetadataLeaseId> on_done) override;
  void renew_lease(MetadataLeaseId lease_id, Callback<> on_done) override;

 private:
  template <typename Value, typename Operation>
  void run_operation(Callback<Value> on_done, Operation operation);
  void post_callback(EventLoop::Task callback);

  EventLoop& loop_;
  MetadataDatabase& database_;
  std::shared_ptr<void> lifetime_ = std::make_shared<char>();
};

}  // namespace heddle
