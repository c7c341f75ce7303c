#include "storage/metadata/memory_metadata_store.h"

#include <algorithm>

namespace heddle {
namespace {

void apply_update(const MetadataUpdate& update, MetadataDatabase::Contents& contents) {
  for (const MetadataEntry& entry : update.entries) contents.entries[entry.key] = entry;
  for (const std::string& key : update.deleted_keys) contents.entries.erase(key);
  contents.revision = update.revision;
}

}  // namespace

std::optional<MetadataEntry> MetadataDatabase::get_entry(const std::string& key) const {
  const auto found = contents_.entries.find(key);
  if (found == contents_.entries.end()) return std::nullopt;
  return found->second;
}

std::vector<MetadataEntry> MetadataDatabase::list_entries(const std::string& prefix) const {
  std::vector<MetadataEntry> entries;
  for (auto entry = contents_.entries.lower_bound(prefix);
       entry != contents_.entries.end() && entry->first.starts_with(prefix); ++entry) {
    entries.push_back(entry->second);
  }
  return entries;
}

MetadataCommit MetadataDatabase::commit_transaction(const MetadataTransaction& transaction) {
  for (const auto& condition : transaction.conditions) {
    if (get_entry(condition.key).value_or(MetadataEntry{}).revision != condition.revision) {
      return {.is_committed = false, .revision = contents_.revision};
    }
  }
  MetadataUpdate update{.revision = contents_.revision + 1};
  for (const auto& put : transaction.puts) {
    if (put.lease_id != 0) get_lease(put.lease_id);
    update.entries.push_back({put.key, put.value, update.revision, put.lease_id});
  }
  for (const std::string& key : transaction.deleted_keys) {
    if (contents_.entries.contains(key)) update.deleted_keys.push_back(key);
  }
  if (persist_ && changes_durable_key(update)) {
    Contents updated_contents = contents_;
    apply_update(update, updated_contents);
    persist_(updated_contents);
  }
  apply_update(update, contents_);
  notify_watches(update);
  return {.is_committed = true, .revision = contents_.revision};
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

void MetadataDatabase::expire_lease(MetadataLeaseId lease_id) {
  leases_.erase(lease_id);
  MetadataTransaction deletion;
  for (const auto& [key, entry] : contents_.entries) {
    if (entry.lease_id == lease_id) deletion.deleted_keys.push_back(key);
  }
  commit_transaction(deletion);
}

void MetadataDatabase::watch_prefix(const std::string& prefix,
                                    MetadataStore::UpdateHandler on_update) {
  on_update({.is_snapshot = true, .entries = list_entries(prefix), .revision = contents_.revision});
  watches_.emplace_back(prefix, std::move(on_update));
}

MetadataDatabase::Lease& MetadataDatabase::get_lease(MetadataLeaseId lease_id) {
  if (!leases_.contains(lease_id)) {
    throw Error(ErrorCode::kNotFound, "metadata lease " + std::to_string(lease_id) + " has ended");
  }
  return leases_.at(lease_id);
}

bool MetadataDatabase::changes_durable_key(const MetadataUpdate& update) const {
  const auto is_durable = [&](const std::string& key) {
    return contents_.entries.contains(key) && contents_.entries.at(key).lease_id == 0;
  };
  return std::ranges::any_of(update.deleted_keys, is_durable) ||
         std::ranges::any_of(update.entries, [&](const MetadataEntry& entry) {
           return entry.lease_id == 0 || is_durable(entry.key);
         });
}

void MetadataDatabase::notify_watches(const MetadataUpdate& update) const {
  for (const auto& [prefix, on_update] : watches_) {
    MetadataUpdate matching{.revision = update.revision};
    for (const MetadataEntry& entry : update.entries) {
      if (entry.key.starts_with(prefix)) matching.entries.push_back(entry);
    }
    for (const std::string& key : update.deleted_keys) {
      if (key.starts_with(prefix)) matching.deleted_keys.push_back(key);
    }
    if (!matching.entries.empty() || !matching.deleted_keys.empty()) on_update(matching);
  }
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

void MemoryMetadataStore::get_entry(const std::string& key,
                                    Callback<std::optional<MetadataEntry>> on_done) {
  run_operation(std::move(on_done), [&] { return database_.get_entry(key); });
}

void MemoryMetadataStore::commit_transaction(MetadataTransaction transaction,
                                             Callback<MetadataCommit> on_done) {
  run_operation(std::move(on_done), [&] { return database_.commit_transaction(transaction); });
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

void MemoryMetadataStore::watch_prefix(const std::string& prefix, UpdateHandler on_update) {
  database_.watch_prefix(prefix, [this, lifetime = std::weak_ptr(lifetime_),
                                  on_update = std::move(on_update)](const MetadataUpdate& update) {
    if (!lifetime.expired()) post_callback([on_update, update] { on_update(update); });
  });
}

}  // namespace heddle
