// Tracks the highest log index that a majority of the replicas has acknowledged.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <vector>

#include "replication/seeded_bug.h"

namespace replication {

class CommitIndex {
 public:
  explicit CommitIndex(size_t replica_count) : match_indexes_(replica_count) {}

  // Records that `replica` stores all entries up to `log_index`. One thread per replica may call
  // it.
  void acknowledge_entries(size_t replica, uint64_t log_index) {
    // Sequential consistency: of two concurrent callers, at least one reads the other's store.
    match_indexes_[replica].store(log_index);
    const uint64_t quorum_index = compute_quorum_index();
    uint64_t current_index = get_value();
    while (current_index < quorum_index &&
           !value_.compare_exchange_weak(current_index, quorum_index)) {
    }
  }

  uint64_t get_value() const { return value_.load(std::memory_order_acquire); }

 private:
  uint64_t compute_quorum_index() const {
    std::vector<uint64_t> indexes;
    indexes.reserve(match_indexes_.size());
    for (const auto& match_index : match_indexes_) indexes.push_back(match_index.load());
    if constexpr (kSeededBug != SeededBug::kUnsortedQuorum) {
      std::sort(indexes.begin(), indexes.end());
    }
    return indexes[(indexes.size() - 1) / 2];
  }

  std::vector<std::atomic<uint64_t>> match_indexes_;
  std::atomic<uint64_t> value_{0};
};

}  // namespace replication
