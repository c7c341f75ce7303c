// Copies the intact objects of a damaged store into its replacement. Damage that affects every node
// at once then loses only the objects that no node can read.
#include "base/log.h"
#include "base/task_scope.h"
#include "storage/ledger/catalog_record.h"
#include "storage/ledger/object_store.h"
#include "storage/ledger/store_keys.h"

namespace heddle {
namespace {

constexpr size_t kSalvageBatchBytes = size_t{16} << 20;
constexpr size_t kMaxKeyBytes = 256;

// Returns false if `read` encountered damaged data, and throws its other errors.
bool attempt_read(const std::function<void()>& read) {
  const Result<> result = capture_result(read);
  if (result.is_ok()) return true;
  if (result.get_error().get_code() != ErrorCode::kCorruptData) throw Error(result.get_error());
  return false;
}

// Returns the lowest key above `failed_key`, with its first byte, at which a scan can start, or
// `end_key`. The keys of a damaged block are unknown, so each byte is found by a binary search.
std::string find_readable_key(DiskReader& damaged, const std::string& failed_key,
                              const std::string& end_key) {
  const auto is_readable = [&](const std::string& key) {
    return key > failed_key && attempt_read([&] {
             damaged.scan_range(key, end_key,
                                [](std::string_view, std::string_view) { return false; });
           });
  };
  for (std::string key = failed_key.substr(0, 1); key.size() < kMaxKeyBytes;) {
    int byte = UINT8_MAX;
    for (int step = 128; step > 0; step /= 2) {
      if (is_readable(key + static_cast<char>(byte - step) + '\xff')) byte -= step;
    }
    key += static_cast<char>(byte);
    if (is_readable(key)) return key;
  }
  return end_key;
}

// As scan_range, for keys with one first byte, but it continues behind damaged data.
void scan_intact_range(DiskReader& damaged, std::string begin_key, const std::string& end_key,
                       const DiskReader::ScanVisitor& visit) {
  while (begin_key < end_key) {
    std::string last_key = begin_key;
    const auto visit_entry = [&](std::string_view key, std::string_view value) {
      last_key = key;
      return visit(key, value);
    };
    if (attempt_read([&] { damaged.scan_range(begin_key, end_key, visit_entry); })) return;
    log_warning("salvage skips damaged data", {{"after_key", last_key}});
    begin_key = find_readable_key(damaged, last_key, end_key);
  }
}

std::vector<StoreWrite> read_deletions(DiskReader& damaged) {
  std::vector<StoreWrite> deletions;
  scan_intact_range(damaged, "r", "s", [&](std::string_view, std::string_view value) {
    v1::StoredRunState run;
    if (run.ParseFromString(std::string(value)) && run.is_deleted()) {
      deletions.push_back({.run_id = run.run_id()});
    }
    return true;
  });
  return deletions;
}

std::vector<StoreWrite> read_catalog_records(DiskReader& damaged) {
  std::vector<StoreWrite> writes;
  scan_intact_range(damaged, "k", "l", [&](std::string_view, std::string_view value) {
    v1::CatalogRecord record;
    if (record.ParseFromString(std::string(value))) writes.push_back({.catalog_record = record});
    return true;
  });
  return writes;
}

// Reads the chunks and block references from `cursor` on, and advances it; to "" at the end.
std::map<std::string, std::string> read_object_keys(DiskReader& damaged, std::string& cursor) {
  std::map<std::string, std::string> values;
  size_t byte_count = 0;
  const auto visit_entry = [&](std::string_view key, std::string_view value) {
    const char tag = parse_run_key(key).tag;
    if (tag == kChunkTag || tag == kReferenceTag) values.emplace(key, value);
    byte_count += tag == kReferenceTag ? kBlockBytes : value.size();
    if (byte_count >= kSalvageBatchBytes) cursor = std::string(key) + '\0';
    return cursor.empty();
  };
  scan_intact_range(damaged, std::exchange(cursor, ""), "e", visit_entry);
  return values;
}

std::vector<StoreWrite> read_intact_objects(DiskReader& damaged, std::string& cursor) {
  std::vector<StoreWrite> writes;
  for (auto& entry : read_object_keys(damaged, cursor)) {
    const RunKey key = parse_run_key(entry.first);
    const ObjectId id = get_key_object_id(entry.first);
    std::string& value = entry.second;
    if (key.tag == kReferenceTag) {
      value.clear();
      attempt_read([&] { value = damaged.read_value("b" + id).value_or(""); });
    }
    StoreWrite write{key.run_id};
    const Result<> validation = capture_result([&] {
      write.object = decode_stored_object(id, value);
      validate_write(write);
    });
    if (validation.is_ok()) writes.push_back(std::move(write));
  }
  return writes;
}

}  // namespace

void ObjectStore::salvage_objects(DiskReader& damaged) {
  const auto commit_all_writes = [this](const std::vector<StoreWrite>& writes) {
    for (const WriteStatus status : commit_writes(writes).statuses) {
      if (status != WriteStatus::kDiskFull) continue;
      throw Error(ErrorCode::kUnavailable,
                  "the disk is too full to copy the damaged store; add space, and keep the "
                  "directories store.damaged.*, which may have the only copy of some runs");
    }
  };
  commit_all_writes(read_deletions(damaged));
  std::vector<StoreWrite> records = read_catalog_records(damaged);
  std::erase_if(records, [this](const StoreWrite& write) {
    const auto value = disk_->read_value("k" + write.catalog_record->key());
    v1::CatalogRecord stored;
    return value && stored.ParseFromString(*value) &&
           get_record_version(stored) >= get_record_version(*write.catalog_record);
  });
  commit_all_writes(records);
  for (std::string cursor = "d"; !cursor.empty();) {
    commit_all_writes(read_intact_objects(damaged, cursor));
  }
}

}  // namespace heddle
