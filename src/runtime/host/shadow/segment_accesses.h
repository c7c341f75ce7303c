// All accesses of a memoized segment, with summaries by which the race filter mostly avoids reading
// them.
#pragma once

#include <immintrin.h>

#include "runtime/host/shadow/bulk_accesses.h"
#include "runtime/host/support/sequence_hash.h"

namespace heddle::runtime {

// A Bloom filter of pages for each kind from kRead to kAtomicWrite.
class AccessSignature {
 public:
  AccessSignature() = default;
  explicit AccessSignature(const PageAccess& access) { add_access(access); }

  void add_access(const PageAccess& access) {
    if (!is_read_or_write(access.kind)) return;
    const auto bit = uint64_t{1} << (uint64_t{access.page} * 0x9e3779b97f4a7c15 >> 58);
    const Words kinds{0, 1, 2, 3};
    words_ |=
        (kinds == static_cast<uint64_t>(access.kind)) & (access.page_count > 1 ? kAllBits : bit);
  }
  bool has_writes() const { return (words_[1] | words_[3]) != 0; }
  void add_signature(const AccessSignature& other) { words_ |= other.words_; }

  // The result intersects the signature of each access that conflicts with one of this signature.
  AccessSignature get_conflicts() const {
    const uint64_t reads = words_[0];
    const uint64_t writes = words_[1];
    const uint64_t all_writes = writes | words_[3];
    AccessSignature conflicts;
    conflicts.words_ = Words{all_writes, all_writes | reads | words_[2], writes, writes | reads};
    return conflicts;
  }
  bool intersects(const AccessSignature& other) const {
    return _mm256_testz_si256(__m256i(words_), __m256i(other.words_)) == 0;
  }

 private:
  using Words [[gnu::vector_size(32), gnu::aligned(8)]] = uint64_t;

  Words words_{};
};

// Returns a hash that may be a term of a sum.
inline ContentHash hash_access(const PageAccess& access) {
  SequenceHash hash;
  hash.add_word(uint64_t{access.page} << 8 | static_cast<uint8_t>(access.kind));
  hash.add_word(access.bytes.lines);
  if (access.bytes.masks == nullptr) hash.add_word(~access.page_count);
  for (uint64_t mask : std::span(access.bytes.masks, access.bytes.count_masks()))
    hash.add_word(mask);
  hash.add_word(access.bytes.count_masks());
  return hash.get_value();
}

constexpr uint64_t get_region_filter_bit(uint64_t region) {
  return uint64_t{1} << (region * 0x9e3779b97f4a7c15 >> 58);
}

struct RegionPages {
  uint64_t region;
  uint64_t pages;
  uint64_t written_pages;  // Also by atomic operations.
};

struct SegmentAccesses {
  AccessSignature signature;
  ContentHash hash{};
  uint32_t weight = 0;  // The sum of get_filter_weight.
  bool has_heap_events = false;
  // Of the accesses to other threads' stacks and TLS, which are in `individual`.
  uint8_t other_owner_count = 0;  // At most 2.
  uint16_t other_owner = 0;
  uint64_t lowest_other_address = UINT64_MAX;
  // What the Detector and the AccessLog have last found these accesses to pass with.
  mutable const void* passed_frames = nullptr;
  mutable ContentHash passed_batch{};
  uint64_t region_filter = 0;      // A Bloom filter of `pages`.
  DenseVector<RegionPages> pages;  // By ascending region.
  // A page occurs in only one of these two, apart from its kUseAfterFree.
  std::span<const PageAccess> individual;
  BulkAccesses bulk;

  struct Writes;
  mutable std::unique_ptr<Writes> writes;  // Null until get_writes.

  // Returns the writes alone, with a summary that serves only the AccessLog.
  const SegmentAccesses& get_writes() const;
  // Computes the other members from `individual` and `bulk`.
  void summarize_accesses(ThreadId thread);
  // Computes only the members about other threads' stacks.
  void summarize_stack_accesses(ThreadId thread);

  // These two return false if no page has accesses of both sides of which one is a write.
  bool may_conflict(const PageAccess& access) const;
  bool may_conflict(const SegmentAccesses& other) const;

  // Calls visit(PageAccess). The kinds of one page come in the order of a segment.
  void for_each_access(auto visit) const {
    bulk.for_each_access(visit);
    for (const PageAccess& access : individual) visit(access);
  }
};

struct SegmentAccesses::Writes {
  SegmentAccesses accesses;
  std::vector<PageAccess> individual;
};

}  // namespace heddle::runtime
