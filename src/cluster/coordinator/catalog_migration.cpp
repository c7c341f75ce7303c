#include "cluster/coordinator/catalog_migration.h"

#include <algorithm>

#include "cluster/coordinator/catalog.h"

namespace heddle {
namespace {

const std::string kMigrationKey = "migrated";
const std::string kMetadataKeyPrefix = "/heddle/";

// A restored backup of the metadata store can name a run that was deleted since.
bool is_deleted_run(const RunInfo& run, const std::vector<StorageStatus>& storage_nodes) {
  return run.phase == RunPhase::kDeleting ||
         std::ranges::none_of(storage_nodes, [&](const StorageStatus& node) {
           return node.is_caught_up && node.bytes_by_run.contains(run.run_id);
         });
}

CatalogValues convert_entries(const MetadataEntries& entries,
                              const std::vector<StorageStatus>& storage_nodes) {
  if (!has_caught_up_majority(storage_nodes)) throw make_catch_up_error();
  CatalogValues values;
  for (const auto& [metadata_key, entry] : entries) {
    const std::string key = metadata_key.substr(kMetadataKeyPrefix.size());
    if (key.starts_with(kRunKeyPrefix)) {
      // An unreadable run is copied too, and the catalog ignores it.
      const std::string& bytes = entry.value;
      Result<RunInfo> run = capture_result<RunInfo>([&] { return decode_run(bytes); });
      values[key] =
          run.is_ok() && is_deleted_run(run.get_value(), storage_nodes) ? "" : entry.value;
    } else if (key.starts_with(kDrainKeyPrefix)) {
      values[key] = entry.value;
    } else if (key.starts_with("revoked/")) {
      values.emplace(kRunKeyPrefix + key.substr(key.find('/') + 1), "");
    }
  }
  for (const StorageStatus& node : storage_nodes) {
    for (const auto& [run_id, chunk_count] : node.chunk_counts_by_run) {
      if (chunk_count > 0 && !values.contains(kRunKeyPrefix + run_id)) {
        values.try_emplace(kLostRunKeyPrefix + run_id);
      }
    }
  }
  return values;
}

void add_absent_values(const CatalogMigration& migration, const CatalogValues& values,
                       const Callback<>& on_done) {
  const auto list_absent_values = [&keys = migration.committed_keys, values] {
    CatalogValues absent_values = values;
    std::erase_if(absent_values, [&](const auto& entry) { return keys.contains(entry.first); });
    return absent_values;
  };
  migration.catalog.update_values("", list_absent_values, on_done);
}

void copy_entries(const CatalogMigration& migration, const MetadataEntries& entries,
                  const Callback<>& on_done) {
  migration.ledger.get_storage_status([=](Result<std::vector<StorageStatus>> storage_nodes) {
    auto values = capture_result<CatalogValues>(
        [&] { return convert_entries(entries, storage_nodes.get_value()); });
    if (!values.is_ok()) return on_done(values.get_error());
    add_absent_values(migration, values.get_value(), chain_callback(on_done, [=](std::monostate) {
                        add_absent_values(migration, {{kMigrationKey, std::string()}}, on_done);
                      }));
  });
}

}  // namespace

void migrate_catalog(const CatalogMigration& migration, const Callback<>& on_done) {
  const Callback<> on_migrated = chain_callback(on_done, [=](std::monostate) {
    // After a failure, the next start of a coordinator retries.
    migration.metadata.put_entry(kDisposableMetadataKey, {"1"}, [](const Result<>&) {});
    on_done(std::monostate());
  });
  if (migration.committed_keys.contains(kMigrationKey)) return on_migrated(std::monostate());
  migration.metadata.list_entries(kMetadataKeyPrefix,
                                  migration.scope.bind_callback(chain_callback<MetadataEntries>(
                                      on_done, [=](const MetadataEntries& entries) {
                                        copy_entries(migration, entries, on_migrated);
                                      })));
}

}  // namespace heddle
