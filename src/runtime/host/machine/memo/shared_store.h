// A lossy map in the file of runtime_api/shared_cache_layout.h, from 64-bit keys to numbers and
// blobs.
//
// It has no lock, so a killed or paused process holds up no other. Any value may be lost, stale or
// torn: each lane is a ring, and a reader may race with a writer. Callers verify what they read.
#pragma once

#include <array>
#include <atomic>
#include <string_view>

#include "runtime_api/shared_cache_layout.h"

namespace heddle::runtime {

class SharedStore {
 public:
  // The parts of entries are many and short-lived, and must not displace the roots of the decision
  // trees.
  enum class Table { kNodes, kParts };

  static constexpr uint64_t kBlobAlignment = 64;
  static constexpr uint64_t kMaxBlobBytes = (uint64_t{2} << 20) - 1;

  // Maps the file, if the process has its descriptor.
  SharedStore();

  // Whether a second process has ever mapped the file. All other functions require that.
  bool has_peers() const { return index_ != nullptr && index_->process_count > 1; }

  // 0 stands for no value.
  uint64_t get_value(Table table, uint64_t key) const;
  void set_value(Table table, uint64_t key, uint64_t value);

  // Returns the blob's location, which is below 2^63, or 0 if the size exceeds kMaxBlobBytes.
  uint64_t append_blob(std::string_view bytes);
  static uint64_t get_blob_size(uint64_t location);
  // Returns false if the blob is known to be lost.
  bool read_blob(uint64_t location, void* destination) const;
  // Whether the blob is unlikely to be overwritten soon.
  bool is_recent(uint64_t location) const;

 private:
  struct Slot {
    std::atomic<uint64_t> key;
    std::atomic<uint64_t> value;
  };
  using Bucket = std::array<Slot, 4>;

  static constexpr uint64_t kBucketCount = runtime_api::kSharedIndexBytes / 2 / sizeof(Bucket) - 64;

  struct Index {
    std::array<std::array<Bucket, kBucketCount>, 2> tables;
    // The bytes appended to each lane so far.
    std::array<std::atomic<uint64_t>, runtime_api::kSharedLaneCount> lane_positions;
    std::atomic<uint64_t> process_count;
  };
  static_assert(sizeof(Index) <= runtime_api::kSharedIndexBytes);

  Bucket& get_bucket(Table table, uint64_t key) const {
    return index_->tables[static_cast<size_t>(table)][key % kBucketCount];
  }
  uint64_t get_age_bytes(uint64_t location) const;

  Index* index_ = nullptr;
  uint8_t* lane_bytes_ = nullptr;
  uint64_t lane_ = 0;
};

}  // namespace heddle::runtime
