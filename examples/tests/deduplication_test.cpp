// After a full backup is split into content-defined extents and indexed, clients upload an
// incremental backup. Each new extent is uploaded twice and must be stored exactly once.
#include <algorithm>
#include <mutex>
#include <unordered_map>
#include <vector>

#include "replication/hash_set.h"
#include "tests/test_support.h"

using namespace replication;

namespace {

constexpr uint64_t kFirstExtentSeed = 2;
constexpr size_t kNewExtentKib = 1;

// Cuts where the top 11 bits of a Gear rolling hash are zero, which is every 2 KiB on average.
std::vector<ByteView> split_into_extents(ByteView data) {
  const std::vector<uint64_t> gear_table = generate_keys(0, 256);
  std::vector<ByteView> extents;
  uint64_t rolling_hash = 0;
  size_t begin = 0;
  for (size_t end = 1; end <= data.size(); ++end) {
    rolling_hash = (rolling_hash << 1) + gear_table[data[end - 1]];
    if ((rolling_hash >> 53) == 0 || end == data.size()) {
      extents.push_back(data.subspan(begin, end - begin));
      begin = end;
    }
  }
  return extents;
}

class BackupStore {
 public:
  BackupStore(const std::vector<ByteView>& base_extents, size_t max_new_extents)
      : new_hashes_(4 * max_new_extents + 1) {
    for (const ByteView extent : base_extents) base_index_[compute_content_hash(extent)] = extent;
  }

  void upload_extent(ByteView extent) {
    const uint64_t hash = compute_content_hash(extent);
    if (const auto match = base_index_.find(hash); match != base_index_.end()) {
      assert(std::equal(extent.begin(), extent.end(), match->second.begin(), match->second.end()));
    } else if (new_hashes_.insert_hash(hash)) {
      const std::lock_guard lock(mutex_);
      container_.insert(container_.end(), extent.begin(), extent.end());
    }
  }

  size_t get_stored_bytes() {
    const std::lock_guard lock(mutex_);
    return container_.size();
  }

 private:
  std::unordered_map<uint64_t, ByteView> base_index_;
  HashSet new_hashes_;
  std::mutex mutex_;
  Bytes container_;  // Guarded by mutex_.
};

}  // namespace

int main(int argc, char** argv) {
  size_t thread_count = 2;
  size_t upload_count = 4;
  size_t backup_kib = 1;
  parse_options(
      argc, argv,
      {{"--threads", &thread_count}, {"--uploads", &upload_count}, {"--backup-kib", &backup_kib}});

  const Bytes full_backup = generate_payload(1, backup_kib);
  const std::vector<ByteView> base_extents = split_into_extents(full_backup);
  const size_t new_extent_count = (upload_count + 1) / 2;
  BackupStore store(base_extents, new_extent_count);

  run_threads(thread_count, [&](size_t client) {
    for (size_t upload = client; upload < upload_count; upload += thread_count) {
      store.upload_extent(base_extents[hash_integer(upload) % base_extents.size()]);
      store.upload_extent(generate_payload(kFirstExtentSeed + upload / 2, kNewExtentKib));
    }
  });

  assert(store.get_stored_bytes() == new_extent_count * kNewExtentKib * 1024);
}
