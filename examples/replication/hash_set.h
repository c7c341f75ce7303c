// An insert-only set of nonzero content hashes, with linear probing.
#pragma once

#include <atomic>
#include <cstdint>
#include <vector>

namespace replication {

class HashSet {
 public:
  // `capacity` must exceed the number of distinct hashes that will be inserted.
  explicit HashSet(size_t capacity) : slots_(capacity) {}

  // Returns true for exactly one of the calls with a given `hash`.
  bool insert_hash(uint64_t hash) {
    for (size_t index = hash % slots_.size();; index = (index + 1) % slots_.size()) {
      uint64_t stored_hash = slots_[index].load();
      if (stored_hash == 0 && slots_[index].compare_exchange_strong(stored_hash, hash)) return true;
      if (stored_hash == hash) return false;
    }
  }

 private:
  std::vector<std::atomic<uint64_t>> slots_;
};

}  // namespace replication
