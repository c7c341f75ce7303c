// An exclusive lease per shard. Each grant has a fencing token, which counts the shard's grants.
#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <vector>

namespace replication {

struct Lease {
  size_t shard = 0;
  uint64_t fencing_token = 0;
};

class LeaseTable {
 public:
  explicit LeaseTable(size_t shard_count) : states_(shard_count) {}

  // Returns nullopt if the lease is held, or was granted to another caller during the call.
  std::optional<Lease> try_acquire_lease(size_t shard) {
    uint64_t state = states_[shard].load(std::memory_order_relaxed);
    if ((state & kHeldBit) != 0) return std::nullopt;
    const uint64_t fencing_token = (state >> 1) + 1;
    if (!states_[shard].compare_exchange_strong(state, (fencing_token << 1) | kHeldBit,
                                                std::memory_order_acquire)) {
      return std::nullopt;
    }
    return Lease{shard, fencing_token};
  }

  void release_lease(const Lease& lease) {
    states_[lease.shard].store(lease.fencing_token << 1, std::memory_order_release);
  }

 private:
  static constexpr uint64_t kHeldBit = 1;

  std::vector<std::atomic<uint64_t>> states_;  // The last fencing token << 1, and kHeldBit.
};

}  // namespace replication
