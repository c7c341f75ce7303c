// The methods of ObjectStore that detect damage which the disk does not report.
#include <fmt/core.h>

#include "rpc/transport.h"
#include "search/schedule/binary_codec.h"
#include "storage/ledger/object_store.h"
#include "storage/ledger/store_keys.h"

namespace heddle {
namespace {

constexpr size_t kScrubBatchBytes = size_t{4} << 20;
constexpr uint64_t kScrubBatchMarkerCount = 100'000;
constexpr size_t kMaxScrubBatchBlockCount = 4096;

}  // namespace

// Later commits may run meanwhile, so only the objects up to the run's sequence number count.
void ObjectStore::verify_run_totals(const v1::StoredRunState& run) const {
  const std::string last_sequence = format_sequence(run.last_sequence());
  uint64_t object_count = 0;
  uint64_t digest = 0;
  for (const char tag : {kReferenceTag, kChunkMarkerTag}) {
    const std::string begin_key = make_run_key(run.run_id(), tag);
    disk_->scan_range(begin_key, begin_key + kEndTag,
                      [&](std::string_view key, std::string_view value) {
                        if (value.substr(0, kSequenceLength) > last_sequence) return true;
                        ++object_count;
                        digest += get_object_digest(get_key_object_id(key));
                        return true;
                      });
  }
  if (object_count == run.object_count() && digest == run.digest()) return;
  const std::string state = disk_->read_value("r" + run.run_id()).value_or("");
  if (parse_message<v1::StoredRunState>(state).get_value().is_deleted()) return;
  throw Error(ErrorCode::kCorruptData,
              fmt::format("the {} stored objects of run {} are not the {} that were written",
                          object_count, run.run_id(), run.object_count()));
}

void ObjectStore::verify_totals(uint64_t max_chunk_count) {
  std::vector<const v1::StoredRunState*> runs;
  for (const auto& [run_id, run] : runs_) {
    if (!run.is_deleted()) runs.push_back(&run);
  }
  std::ranges::sort(runs, std::greater(), &v1::StoredRunState::last_sequence);
  std::map<ObjectId, uint64_t> reference_counts;
  for (const v1::StoredRunState* run : runs) {
    const std::string begin_key = make_run_key(run->run_id(), kReferenceTag);
    disk_->scan_range(begin_key, begin_key + kEndTag, [&](std::string_view key, std::string_view) {
      ++reference_counts[get_key_object_id(key)];
      return true;
    });
    if (run->chunk_count() > max_chunk_count) continue;
    max_chunk_count -= run->chunk_count();
    verify_run_totals(*run);
  }
  std::map<ObjectId, uint64_t> stored_counts;
  disk_->scan_range("n", "o", [&](std::string_view key, std::string_view value) {
    stored_counts[get_key_object_id(key)] = decode_fields<uint64_t>(value);
    return true;
  });
  require_valid(stored_counts == reference_counts,
                "the reference counts of the blocks do not match the stored runs");
}

std::string ObjectStore::scrub_run_totals(const std::string& cursor) const {
  std::string next_cursor;
  std::vector<v1::StoredRunState> runs;
  uint64_t object_count = 0;
  disk_->scan_range(cursor, "s", [&](std::string_view key, std::string_view value) {
    if (object_count >= kScrubBatchMarkerCount) next_cursor = key;
    if (!next_cursor.empty()) return false;
    runs.push_back(parse_message<v1::StoredRunState>(std::string(value)).get_value());
    object_count += runs.back().object_count() + 1;
    return true;
  });
  for (const v1::StoredRunState& run : runs) {
    if (!run.is_deleted()) verify_run_totals(run);
  }
  return next_cursor;
}

// The totals come first, since recovery trusts them. Their keys follow those of all objects.
std::string ObjectStore::scrub_objects(const std::string& cursor) const {
  const bool checks_totals = cursor.empty() || cursor.starts_with('r');
  std::string next_cursor = checks_totals ? scrub_run_totals(cursor.empty() ? "r" : cursor) : "";
  if (!next_cursor.empty()) return next_cursor;
  size_t byte_count = 0;
  std::vector<ObjectId> referenced_ids;
  disk_->scan_range(
      checks_totals ? "" : cursor, "r", [&](std::string_view key, std::string_view value) {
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
