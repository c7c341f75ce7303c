#include "storage/metadata/memory_metadata_store.h"

namespace heddle {

MetadataEntries MetadataDatabase::list_entries(const std::string& prefix) const {
  const auto begin = entries_.lower_bound(prefix);
  auto end = begin;
  while (end != entries_.end() && end->first.starts_with(prefix)) ++end;
  return {begin, end};
}

void MetadataDatabase::put_entry(const std::string& key, const MetadataEntry& entry) {
  if (entry.lease_id != 0) get_lease(entry.lease_id);
  entries_[key] = entry;
}

MetadataLeaseId MetadataDatabase::grant_lease(int64_t ttl_ms) {
  leases_[++last_lease_id_].ttl_ms = ttl_ms;
  renew_lease(last_lease_id_);
  return last_lease_id_;
}

void MetadataDatabase::renew_lease(MetadataLeaseId lease_id) {
  Lease& lease = get_lease(lease_id);
  loop_.post_task(lease.ttl_ms, [this, lease_id, renewal_count = ++lease.renewal_count] {
    if (leases_.contains(lease_id) && leases_.at(lease_id).renewal_count == renewal_count) {
      expire_lease(lease_id);
    }
  });
}

void MetadataDatabase::erase_contents() {
  entries_.clear();
  leases_.clear();
}

void MetadataDatabase::expire_lease(MetadataLeaseId lease_id) {
  leases_.erase(lease_id);
  std::erase_if(entries_, [&](const auto& entry) { return entry.second.lease_id == lease_id; });
}

MetadataDatabase::Lease& MetadataDatabase::get_lease(MetadataLeaseId lease_id) {
  if (!leases_.contains(lease_id)) {
    throw Error(ErrorCode::kNotFound, "metadata lease " + std::to_string(lease_id) + " has ended");
  }
  return leases_.at(lease_id);
}

void MemoryMetadataStore::post_callback(EventLoop::Task callback) {
  loop_.post_task(0, [lifetime = std::weak_ptr(lifetime_), callback = std::move(callback)] {
    if (!lifetime.expired()) callback();
  });
}

template <typename Value, typename Operation>
void MemoryMetadataStore::run_operation(Callback<Value> on_done, Operation operation) {
  try {
    post_callback([on_done, value = operation()] { on_done(value); });
  } catch (const Error& error) {
    post_callback([on_done, error] { on_done(error); });
  }
}

void MemoryMetadataStore::list_entries(const std::string& prefix,
                                       Callback<MetadataEntries> on_done) {
  run_operation(std::move(on_done), [&] { return database_.list_entries(prefix); });
}

void MemoryMetadataStore::put_entry(const std::string& key, const MetadataEntry& entry,
                                    Callback<> on_done) {
  run_operation(std::move(on_done), [&] {
    database_.put_entry(key, entry);
    return std::monostate();
  });
}

void MemoryMetadataStore::grant_lease(int64_t ttl_ms, Callback<MetadataLeaseId> on_done) {
  run_operation(std::move(on_done), [&] { return database_.grant_lease(ttl_ms); });
}

void MemoryMetadataStore::renew_lease(MetadataLeaseId lease_id, Callback<> on_done) {
  run_operation(std::move(on_done), [&] {
    database_.renew_lease(lease_id);
    return std::monostate();
  });
}

}  // namespace heddle
