// An append-only log for any number of writers and readers. Each entry's checksum continues its
// predecessor's, so two replicas with equal tail checksums have equal logs.
#pragma once

#include <atomic>
#include <cstdint>
#include <utility>

#include "replication/checksum.h"
#include "replication/seeded_bug.h"

namespace replication {

// Immutable once appended.
struct LogEntry {
  Bytes payload;
  const LogEntry* previous = nullptr;
  uint64_t index = 0;  // The first entry has index 1.
  uint64_t chained_checksum = 0;

  uint64_t compute_chained_checksum() const {
    return previous == nullptr ? compute_content_hash(payload)
                               : compute_content_hash(payload, previous->chained_checksum);
  }
};

class ReplicatedLog {
 public:
  ~ReplicatedLog() {
    const LogEntry* entry = get_tail();
    while (entry != nullptr) delete std::exchange(entry, entry->previous);
  }

  const LogEntry& append_entry(Bytes payload) {
    auto* entry = new LogEntry{std::move(payload), get_tail()};
    do {
      entry->index = entry->previous == nullptr ? 1 : entry->previous->index + 1;
      entry->chained_checksum = entry->compute_chained_checksum();
    } while (!try_link_entry(entry));
    return *entry;
  }

  // Returns nullptr if the log is empty.
  const LogEntry* get_tail() const { return tail_.load(std::memory_order_acquire); }

 private:
  // On failure, sets `entry->previous` to the current tail.
  bool try_link_entry(LogEntry* entry) {
    if constexpr (kSeededBug == SeededBug::kLostAppend) {
      tail_.store(entry, std::memory_order_release);
      return true;
    }
    return tail_.compare_exchange_strong(entry->previous, entry, std::memory_order_acq_rel);
  }

  std::atomic<const LogEntry*> tail_{nullptr};
};

}  // namespace replication
