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
  struct Contents {
    std::map<std::string, MetadataEntry> entries;
    int64_t revision = 0;
  };
  // Receives the contents before a change to a key without a lease takes effect. If it throws an
  // Error, the transaction fails.
  using Persister = std::function<void(const Contents&)>;

  // Leases expire by the clock of `loop`, which must run no task after this object's destruction.
  explicit MetadataDatabase(EventLoop& loop) : loop_(loop) {}
  MetadataDatabase(EventLoop& loop, Contents contents, Persister persist)
      : loop_(loop), contents_(std::move(contents)), persist_(std::move(persist)) {}

  std::optional<MetadataEntry> get_entry(const std::string& key) const;
  std::vector<MetadataEntry> list_entries(const std::string& prefix) const;
  MetadataCommit commit_transaction(const MetadataTransaction& transaction);
  MetadataLeaseId grant_lease(int64_t ttl_ms);
  void renew_lease(MetadataLeaseId lease_id);
  // `on_update` must not call back into this object.
  void watch_prefix(const std::string& prefix, MetadataStore::UpdateHandler on_update);

 private:
  struct Lease {
    int64_t ttl_ms = 0;
    int64_t renewal_count = 0;
  };

  Lease& get_lease(MetadataLeaseId lease_id);
  void expire_lease(MetadataLeaseId lease_id);
  bool changes_durable_key(const MetadataUpdate& update) const;
  void notify_watches(const MetadataUpdate& update) const;

  EventLoop& loop_;
  Contents contents_;
  Persister persist_;
  std::map<MetadataLeaseId, Lease> leases_;
  MetadataLeaseId last_lease_id_ = 0;
  std::vector<std::pair<std::string, MetadataStore::UpdateHandler>> watches_;
};

// One node's connection to a MetadataDatabase. Destruction drops its pending callbacks and watches.
class MemoryMetadataStore final : public MetadataStore {
 public:
  MemoryMetadataStore(EventLoop& loop, MetadataDatabase& database)
      : loop_(loop), database_(database) {}

  void get_entry(const std::string& key, Callback<std::optional<MetadataEntry>> on_done) override;
  void commit_transaction(MetadataTransaction transaction,
                          Callback<MetadataCommit> on_done) override;
  void grant_lease(int64_t ttl_ms, Callback<MetadataLeaseId> on_done) override;
  void renew_lease(MetadataLeaseId lease_id, Callback<> on_done) override;
  void watch_prefix(const std::string& prefix, UpdateHandler on_update) override;

 private:
  template <typename Value, typename Operation>
  void run_operation(Callback<Value> on_done, Operation operation);
  void post_callback(EventLoop::Task callback);

  EventLoop& loop_;
  MetadataDatabase& database_;
  std::shared_ptr<void> lifetime_ = std::make_shared<char>();
};

}  // namespace heddle
