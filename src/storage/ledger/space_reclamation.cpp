// Releases the space of deleted runs.
//
// A compaction rewrites every table file in its key range. The keys of a run are adjacent, so a
// large run is compacted at once. Blocks are ordered by hash, so freeing any of them rewrites all.
// Their garbage, and that of small runs, is therefore counted, and compacted once it is a fixed
// fraction of its key space. That bounds both the unused space and the bytes written per byte
// freed. A full disk is always compacted.
#include "search/schedule/binary_codec.h"
#include "storage/ledger/object_store.h"
#include "storage/ledger/store_keys.h"

namespace heddle {
namespace {

constexpr char kGarbageKey[] = "g";
constexpr uint64_t kMaxRewrittenBytesPerGarbageByte = 16;
// Compacting the keys of any run rewrites about this much, in the upper levels and at its ends.
constexpr uint64_t kRunCompactionBytes = uint64_t{128} << 20;

// The deleted data that no compaction of this file has covered. RocksDB may have dropped some of
// it.
struct Garbage {
  uint64_t block_bytes = 0;
  uint64_t run_bytes = 0;  // Includes the catalog's replaced records.

  void visit_fields(auto& visit) { visit(block_bytes, run_bytes); }
};

Garbage read_garbage(DiskReader& disk) {
  const std::optional<std::string> value = disk.read_value(kGarbageKey);
  return value ? decode_fields<Garbage>(*value) : Garbage();
}

bool should_compact(uint64_t garbage_bytes, uint64_t rewritten_bytes) {
  return garbage_bytes * kMaxRewrittenBytesPerGarbageByte >= rewritten_bytes;
}

}  // namespace

DiskUsage ObjectStore::get_usage() const {
  const Garbage garbage = read_garbage(*disk_);
  const uint64_t live_bytes = disk_->get_live_bytes();
  return {disk_->get_used_bytes(),
          live_bytes - std::min(live_bytes, garbage.block_bytes + garbage.run_bytes),
          disk_->get_free_space()};
}

void ObjectStore::compact_deleted_runs() const {
  std::map<std::string, std::string> markers_by_run;
  disk_->scan_range("u", "v", [&](std::string_view key, std::string_view value) {
    markers_by_run.emplace(key.substr(1), value);
    return true;
  });
  if (markers_by_run.empty()) return;
  disk_->sync_writes();  // The scan also sees the deletions of a running commit.
  const bool is_disk_full = is_full();
  std::vector<DiskMutation> mutations;
  for (const auto& [run_id, marker] : markers_by_run) {
    disk_->discard_range(make_run_key(run_id, kReferenceTag), make_run_key(run_id, kEndTag));
    mutations.push_back({DiskMutation::Kind::kDelete, "u" + run_id});
  }
  disk_->flush_large_buffers();

  Garbage garbage = read_garbage(*disk_);
  const uint64_t block_space_bytes = disk_->measure_range("b", "c");
  const uint64_t run_space_bytes = disk_->measure_range("d", "l");
  for (const auto& [run_id, marker] : markers_by_run) {
    // The marker of an earlier release does not say how many bytes of blocks were freed.
    garbage.block_bytes += marker.empty() ? block_space_bytes : decode_fields<uint64_t>(marker);
    const std::string begin_key = make_run_key(run_id, kReferenceTag);
    const std::string end_key = make_run_key(run_id, kEndTag);
    const uint64_t run_bytes = disk_->measure_range(begin_key, end_key);
    if (is_disk_full || should_compact(run_bytes, kRunCompactionBytes)) {
      disk_->compact_range(begin_key, end_key);
    } else {
      garbage.run_bytes += run_bytes;
    }
  }
  // Each compaction also rewrites the upper levels, whatever keys they have.
  const uint64_t min_rewritten_bytes = std::min(disk_->get_live_bytes(), kRunCompactionBytes);
  const auto compact_garbage = [&](uint64_t& garbage_bytes, uint64_t space_bytes,
                                   const char* begin_key, const char* end_key) {
    if (!is_disk_full &&
        !should_compact(garbage_bytes, std::max(space_bytes, min_rewritten_bytes))) {
      return;
    }
    disk_->compact_range(begin_key, end_key);
    garbage_bytes = 0;
  };
  compact_garbage(garbage.block_bytes, block_space_bytes, "b", "c");
  if (garbage.run_bytes > 0) compact_garbage(garbage.run_bytes, run_space_bytes, "d", "l");
  if (is_disk_full) disk_->compact_range("k", "l");
  mutations.push_back({.key = kGarbageKey, .value = encode_fields(garbage)});
  disk_->write_batch(mutations);
}

}  // namespace heddle
