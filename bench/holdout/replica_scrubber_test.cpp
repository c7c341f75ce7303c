// Scrubbers verify the checksums of a volume's replicas and queue corrupt extents for repair, while
// clients overwrite extents. Afterwards every replica must hold the latest data of every extent.
// Usage: replica_scrubber_test REPAIR_THREADS CLIENTS EXTENTS EXTENT_BYTES
#include <algorithm>
#include <array>
#include <atomic>
#include <cassert>
#include <cstdint>
#include <mutex>
#include <random>
#include <shared_mutex>
#include <string>
#include <thread>
#include <vector>

#include "blocking_queue.h"

namespace {

constexpr int kReplicaCount = 3;
constexpr int kOverwriteStride = 2;
constexpr int kCorruptionStride = 5;

constexpr auto kCrcTable = [] {
  std::array<uint32_t, 256> table{};
  for (uint32_t index = 0; index < table.size(); ++index) {
    uint32_t value = index;
    for (int bit = 0; bit < 8; ++bit) value = (value >> 1) ^ ((value & 1) * 0x82f63b78);
    table[index] = value;
  }
  return table;
}();

uint32_t compute_checksum(const std::vector<uint8_t>& data) {
  uint32_t crc = ~0U;
  for (const uint8_t byte : data) crc = (crc >> 8) ^ kCrcTable[(crc ^ byte) & 0xff];
  return ~crc;
}

struct Replica {
  std::vector<uint8_t> data;
  uint32_t checksum = 0;

  bool is_valid() const { return compute_checksum(data) == checksum; }
  bool operator==(const Replica&) const = default;
};

Replica generate_replica(int extent_index, int generation, int size) {
  std::minstd_rand random(1 + extent_index * 2 + generation);
  Replica replica{std::vector<uint8_t>(size)};
  for (uint8_t& byte : replica.data) byte = static_cast<uint8_t>(random());
  replica.checksum = compute_checksum(replica.data);
  return replica;
}

class Extent {
 public:
  void write_replicas(const Replica& content) {
    const std::lock_guard lock(mutex_);
    replicas_.fill(content);
  }

  void corrupt_replica(int replica_index, int offset) {
    const std::lock_guard lock(mutex_);
    replicas_[replica_index].data[offset] ^= 0x10;
  }

  bool verify_replica(int replica_index) {
    const std::shared_lock lock(mutex_);
    return replicas_[replica_index].is_valid();
  }

  // A client may have overwritten the extent since the scrub, so the source is chosen under mutex_.
  void repair_replicas() {
    const std::lock_guard lock(mutex_);
    const auto source = std::ranges::find_if(replicas_, &Replica::is_valid);
    assert(source != replicas_.end());
    for (Replica& replica : replicas_) {
      if (replica != *source) replica = *source;
    }
  }

  void verify_content(const Replica& expected) {
    const std::shared_lock lock(mutex_);
    for (const Replica& replica : replicas_) assert(replica == expected);
  }

 private:
  std::shared_mutex mutex_;
  std::array<Replica, kReplicaCount> replicas_;
};

}  // namespace

int main(int argc, char** argv) {
  assert(argc == 5);
  const int repair_thread_count = std::stoi(argv[1]);
  const int client_count = std::stoi(argv[2]);
  const int extent_count = std::stoi(argv[3]);
  const int extent_bytes = std::stoi(argv[4]);

  std::vector<Extent> extents(extent_count);
  int corruption_count = 0;
  for (int index = 0; index < extent_count; ++index) {
    extents[index].write_replicas(generate_replica(index, 0, extent_bytes));
    if (index % kCorruptionStride != 0) continue;
    extents[index].corrupt_replica(index % kReplicaCount, index * 131 % extent_bytes);
    ++corruption_count;
  }

  BlockingQueue<int> repair_queue;
  std::atomic<int> repair_count = 0;
  std::vector<std::thread> repair_threads;
  for (int thread = 0; thread < repair_thread_count; ++thread) {
    repair_threads.emplace_back([&] {
      while (const auto index = repair_queue.pop()) {
        extents[*index].repair_replicas();
        ++repair_count;
      }
    });
  }
  std::vector<std::thread> threads;
  for (int replica_index = 0; replica_index < kReplicaCount; ++replica_index) {
    threads.emplace_back([&, replica_index] {
      for (int index = 0; index < extent_count; ++index) {
        if (!extents[index].verify_replica(replica_index)) repair_queue.push(index);
      }
    });
  }
  for (int client = 0; client < client_count; ++client) {
    threads.emplace_back([&, client] {
      const int stride = client_count * kOverwriteStride;
      for (int index = client * kOverwriteStride; index < extent_count; index += stride) {
        extents[index].write_replicas(generate_replica(index, 1, extent_bytes));
      }
    });
  }
  for (std::thread& thread : threads) thread.join();
  repair_queue.close();
  for (std::thread& thread : repair_threads) thread.join();

  assert(repair_count <= corruption_count);
  for (int index = 0; index < extent_count; ++index) {
    const int generation = index % kOverwriteStride == 0 ? 1 : 0;
    extents[index].verify_content(generate_replica(index, generation, extent_bytes));
  }
}
