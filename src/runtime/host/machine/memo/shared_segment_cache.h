// Exchanges costly segments with the other memoizing processes of the program on this machine.
//
// The entries form decision trees as in segment_cache.h, with an encoded entry at each leaf. An
// entry names its images and access sets by their hashes, an image names its pages likewise, and
// each such part is stored once. An imported entry is used only if all hashes hold and its inputs
// equal the memory of this process.
#pragma once

#include "runtime/host/machine/memo/segment_entry.h"
#include "runtime/host/machine/memo/shared_store.h"

namespace heddle::runtime {

class SharedSegmentCache {
 public:
  SharedSegmentCache(VersionedMemory& memory, SegmentParts& parts)
      : memory_(memory), parts_(parts) {}

  bool has_peers() const { return store_.has_peers(); }

  // These require has_peers. Returns null if no entry applies.
  std::unique_ptr<SegmentEntry> import_entry(const SegmentKey& key);
  // Does nothing unless importing the entry takes much less than `run_tick_count`. Its outputs must
  // be the last change to memory.
  void export_entry(const SegmentEntry& entry, uint64_t run_tick_count);

 private:
  struct Leaf {
    uint64_t path_hash;
    uint64_t location;  // 0 if there is no entry.
  };

  struct PartHashes {
    std::vector<ContentHash> inputs;
    std::vector<ContentHash> outputs;
    std::vector<ContentHash> access_sets;
  };

  struct Blob {
    uint64_t key;
    std::string_view bytes;
  };

  // `entry` supplies the words that it has read, unless it is null.
  Leaf find_leaf(const SegmentKey& key, const SegmentEntry* entry);
  // The result lacks its parts, since the first few usually show that it does not apply.
  std::unique_ptr<SegmentEntry> read_entry(uint64_t location, PartHashes& hashes);
  // Lists the parts of `entry` that the store lacks.
  std::vector<Blob> list_missing_parts(const SegmentEntry& entry) const;

  // These return null or nothing if the part is not available.
  const PageContent* import_page(const ContentHash& hash);
  RegionImagePointer import_image(const ContentHash& hash);
  InternTable<RegionAccesses>::Pointer import_access_set(const ContentHash& hash);
  std::optional<Encoding> read_encoding(const ContentHash& hash);

  VersionedMemory& memory_;
  SegmentParts& parts_;
  SharedStore store_;
  std::vector<uint64_t> words_;  // Of the last result of read_encoding.
};

}  // namespace heddle::runtime
