// Exchanges costly segments with the other memoizing processes of the program on this machine.
//
// The entries form decision trees as in segment_cache.h, with an encoded entry at each leaf. An
// entry names its pages by their hashes, and each page is stored once. An imported entry is used
// only if its checksum holds and all its inputs equal the memory of this process.
#pragma once

#include "runtime/host/machine/memo/segment_entry.h"
#include "runtime/host/machine/memo/shared_store.h"

namespace heddle::runtime {

class SharedSegmentCache {
 public:
  explicit SharedSegmentCache(VersionedMemory& memory) : memory_(memory) {}

  bool has_peers() const { return store_.has_peers(); }

  // These require has_peers.
  std::optional<SegmentEntry> import_entry(const SegmentKey& key);
  // Does nothing unless importing the entry takes much less than `run_tick_count`. Its outputs must
  // be the last change to memory.
  void export_entry(const SegmentEntry& entry, uint64_t run_tick_count);

 private:
  struct Leaf {
    uint64_t path_hash;
    uint64_t location;  // 0 if there is no entry.
  };

  // `entry` supplies the words that it has read, unless it is null.
  Leaf find_leaf(const SegmentKey& key, const SegmentEntry* entry);
  std::optional<SegmentEntry> read_entry(uint64_t location);
  const PageContent* import_page(const ContentHash& hash);
  bool is_exported(const PageContent* content) const;

  VersionedMemory& memory_;
  SharedStore store_;
  const SegmentEntry::PageFinder find_page_ =
      std::bind_front(&SharedSegmentCache::import_page, this);
  std::string encoding_;  // Of the entry that was read last.
};

}  // namespace heddle::runtime
