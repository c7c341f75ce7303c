// Finds the memoized segment whose inputs equal the current state.
//
// The entries with one key form a decision tree: an inner node selects a word of memory, and has a
// child per value. A leaf is only a candidate, and all its inputs are compared before it is used.
// All nodes are in one hash table, by the hash of their path.
#pragma once

#include "runtime/host/machine/memo/segment_entry.h"

namespace heddle::runtime {

class SegmentCache {
 public:
  struct Item {
    SegmentEntry entry;
    uint64_t unexported_tick_count = 0;  // How long the segment ran, until peers are offered it.
    uint64_t path_hash = 0;
    uint64_t last_use = 0;
    uint64_t hit_count = 0;
  };

  // Returns null if no entry matches.
  Item* find_item(const SegmentKey& key, VersionedMemory& memory);
  // Adds the entry for which the last call of find_item has failed.
  Item& add_entry(SegmentEntry entry);

  // Drops the less useful half of the entries. No schedule may be using an entry.
  void evict_entries();
  bool is_empty() const { return items_.empty(); }
  void mark_contents(PageStore& store) const;

 private:
  struct Node {
    Item* item;  // Null for an inner node.
    WordSelector selector;
  };

  void insert_item(uint64_t path_hash, Item* item);

  tsl::robin_map<uint64_t, Node> nodes_;
  std::vector<std::unique_ptr<Item>> items_;
  uint64_t last_path_hash_ = 0;
  uint64_t use_count_ = 0;
};

}  // namespace heddle::runtime
