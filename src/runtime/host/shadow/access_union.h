// The bytes that a list of accesses touches, whatever their kinds, order and repetitions.
#pragma once

#include "runtime/host/shadow/segment_accesses.h"

namespace heddle::runtime {

class AccessUnion {
 public:
  // The masks of `access` must stay valid until take_hash.
  void add_access(const PageAccess& access);
  // `accesses` must stay valid until take_hash.
  void add_segment(const SegmentAccesses& accesses) { segments_.push_back(&accesses); }
  // Empties the union. The hash covers all lines, and the bytes of the first few partial lines.
  uint64_t take_hash();

 private:
  struct PageBytes {
    uint64_t page;
    ByteSet bytes;
  };

  struct KnownHash {
    ContentHash segments_hash;
    uint64_t hash;
  };

  uint64_t compute_hash();

  std::vector<PageBytes> sets_;
  std::vector<const SegmentAccesses*> segments_;
  std::vector<KnownHash> known_hashes_;  // Of recent unions that have only segments.
};

}  // namespace heddle::runtime
