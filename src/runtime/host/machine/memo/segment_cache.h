// Finds the memoized segment whose inputs equal the current state.
//
// The entries with one key form a decision tree: an inner node selects a word of memory, and has a
// child per value. A leaf is only a candidate, and all its inputs are compared before it is used.
// All nodes are in one hash table, by the hash of their path.
#pragma once

#include <functional>

#include "runtime/host/machine/memo/segment_entry.h"

namespace heddle::runtime {

class SegmentCache {
 public:
  using EvictionHandler = std::function<void(const SegmentEntry&)>;

  // An eviction prunes the inner nodes of evicted entries only if there are about this many.
  explicit SegmentCache(size_t min_pruned_node_count = 250'000)
      : min_pruned_node_count_(min_pruned_node_count) {}

  // Returns null if no entry applies.
  SegmentEntry* find_entry(const SegmentKey& key, VersionedMemory& memory);
  // For a hit that needed no call of find_entry.
  void record_hit(SegmentEntry& entry) {
    ++entry.usage.hit_count;
    entry.usage.last_use = ++use_count_;
    last_entry_ = &entry;
  }
  // Adds the entry for which the last call of find_entry has failed.
  SegmentEntry& add_entry(std::unique_ptr<SegmentEntry> entry);

  // Drops the least useful entries, a third of the bytes. No schedule may be using an entry.
  void evict_entries(const EvictionHandler& handle_eviction);
  // The cost of the entries that the last eviction has kept.
  uint64_t get_kept_tick_count() const { return kept_tick_count_; }
  void for_each_entry(auto visit) {
    for (const std::unique_ptr<SegmentEntry>& entry : entries_) visit(*entry);
  }
  bool has_entry(uint64_t serial_number) const { return is_cached_[serial_number]; }
  bool is_empty() const { return entries_.empty(); }

 private:
  struct Node {
    SegmentEntry* entry;  // Null for an inner node.
    WordSelector selector;
    uint64_t parent_hash;  // A root has its own path hash.
  };

  SegmentEntry* find_leaf(const SegmentKey& key, VersionedMemory& memory);
  void record_use(SegmentEntry& entry);
  void insert_entry(uint64_t parent_hash, uint64_t path_hash, SegmentEntry* entry);
  // Returns whether to evict each of entries_.
  std::vector<bool> select_evicted_entries() const;
  void erase_entry(std::unique_ptr<SegmentEntry> entry);
  // Keeps only the nodes on the paths to the entries.
  void prune_nodes();

  const size_t min_pruned_node_count_;
  tsl::robin_map<uint64_t, Node> nodes_;
  std::vector<std::unique_ptr<SegmentEntry>> entries_;  // By serial number.
  std::vector<bool> is_cached_;                         // By serial number.
  SegmentEntry* last_entry_ = nullptr;
  // Where the last call of find_leaf has ended.
  uint64_t last_parent_hash_ = 0;
  uint64_t last_path_hash_ = 0;
  uint64_t use_count_ = 0;
  uint64_t kept_tick_count_ = 0;
};

}  // namespace heddle::runtime
