// The methods of ObjectStore that detect damage which the disk does not report.
#include <fmt/core.h>

#include "search/schedule/binary_codec.h"
#include "storage/ledger/object_store.h"
#include "storage/ledger/store_keys.h"

namespace heddle {
namespace {

constexpr size_t kScrubBatchBytes = size_t{4} << 20;
constexpr size_t kMaxScrubBatchBlockCount = 4096;

}  // namespace

void ObjectStore::verify_totals() {
  std::map<ObjectId, uint64_t> reference_counts;
  for (const auto& [run_id, run] : runs_) {
    if (run.is_deleted()) continue;
    uint64_t object_count = 0;
    uint64_t digest = 0;
    for (const char tag : {kReferenceTag, kChunkMarkerTag}) {
      const std::string begin_key = make_run_key(run_id, tag);
      disk_->scan_range(begin_key, begin_key + kEndTag,
                        [&](std::string_view key, std::string_view) {
                          const ObjectId id = get_key_object_id(key);
                          ++object_count;
                          digest += get_object_digest(id);
                          if (tag == kReferenceTag) ++reference_counts[id];
                          return true;
                        });
    }
    if (object_count == run.object_count() && digest == run.digest()) continue;
    throw Error(ErrorCode::kCorruptData,
                fmt::format("the {} stored objects of run {} are not the {} that were written",
                            object_count, run_id, run.object_count()));
  }
  std::map<ObjectId, uint64_t> stored_counts;
  disk_->scan_range("n", "o", [&](std::string_view key, std::string_view value) {
    stored_counts[get_key_object_id(key)] = decode_fields<uint64_t>(value);
    return true;
  });
  require_valid(stored_counts == reference_counts,
                "the reference counts of the blocks do not match the stored runs");
}

std::string ObjectStore::scrub_objects(const std::string& cursor) const {
  std::string next_cursor;
  size_t byte_count = 0;
  std::vector<ObjectId> referenced_ids;
  disk_->scan_range(cursor, {kEndTag}, [&](std::string_view key, std::string_view value) {
    if (byte_count >= kScrubBatchBytes || referenced_ids.size() == kMaxScrubBatchBlockCount) {
      next_cursor = key;
      return false;
    }
    byte_count += key.size() + value.size();
    if (key.starts_with('b') || parse_run_key(key).tag == kChunkTag) {
      decode_stored_object(get_key_object_id(key), value);
    }
    if (key.starts_with('n')) referenced_ids.push_back(get_key_object_id(key));
    return true;
  });
  for (size_t block_bytes = 0; const ObjectId& id : referenced_ids) {
    if (block_bytes >= kScrubBatchBytes) return "n" + id;
    if (const std::optional<std::string> block = disk_->read_value("b" + id)) {
      block_bytes += block->size();
      continue;
    }
    // Concurrent commits may have deleted the block, and added it again.
    if (disk_->read_value("n" + id) && !disk_->read_value("b" + id)) {
      throw Error(ErrorCode::kCorruptData, "referenced block " + id + " is not stored");
    }
  }
  return next_cursor;
}

}  // namespace heddle
