// A memoized segment: everything that it read, and everything that it did.
#pragma once

#include <csignal>
#include <cstring>
#include <optional>
#include <vector>

#include "runtime/host/machine/memo/versioned_memory.h"
#include "runtime/host/model/fused_steps.h"
#include "runtime/host/shadow/segment_accesses.h"

namespace heddle::runtime {

// The inputs of a segment other than memory.
struct SegmentKey {
  Word reply;
  Context context;
  uint64_t thread;

  bool operator==(const SegmentKey& other) const {
    return has_equal_words(context, other.context) && reply == other.reply &&
           thread == other.thread;
  }
  uint64_t get_hash() const { return hash_bytes(this, sizeof *this); }
};

static_assert(std::has_unique_object_representations_v<SegmentKey>);

// Some bytes of an aligned 8-byte word.
struct WordSelector {
  uint64_t address;
  uint64_t bit_mask;

  // Uses the low 8 bits of `byte_mask`.
  static WordSelector select_bytes(uint64_t address, uint64_t byte_mask) {
    return {address, expand_byte_mask(byte_mask)};
  }
  uint64_t read_value(const uint8_t* word) const {
    uint64_t value = 0;
    std::memcpy(&value, word, sizeof value);
    return value & bit_mask;
  }
  uint64_t read_value(VersionedMemory& memory) const {
    return read_value(memory.read_bytes(address));
  }
};

struct LineImage {
  uint64_t address;
  uint64_t mask;
  uint8_t bytes[kLineSize];
};

// The values of a set of guest bytes. A region with few lines has them in `lines`, and any other
// has an image. Both lists are by ascending address.
struct MemoryImage {
  struct Difference {
    WordSelector selector;
    uint64_t own_value;
    uint64_t other_value;
  };

  std::vector<LineImage> lines;
  std::vector<RegionImagePointer> regions;

  bool is_in_memory(VersionedMemory& memory) const;
  void write_to_memory(VersionedMemory& memory) const;
  void prefetch_lists() const;

  // Finds a word that both images have, with different values.
  std::optional<Difference> find_difference(const MemoryImage& other) const;
  // Returns `value`, the selected bytes, with those that the image has replaced.
  uint64_t overwrite_word(const WordSelector& selector, uint64_t value) const;
  // Whether `protections`, which must have an entry, forbid the access to a page outside
  // `exempt_pages`.
  bool has_forbidden_page(const PageProtections& protections, bool is_write,
                          PageRange exempt_pages) const;

  // Calls visit(page, lines). A page may occur more than once.
  void for_each_page(auto visit) const {
    for (const LineImage& line : lines) {
      visit(line.address / kPageSize, uint64_t{1} << line.address / kLineSize % kLinesPerPage);
    }
    for (const RegionImagePointer& image : regions) {
      runtime::for_each_page(image->get_region(), image->get_pages(),
                             [&](uint64_t page) { visit(page, image->get_bytes(page).lines); });
    }
  }
};

// Some lines of a page, or some pages of a region.
struct FootprintPart {
  uint64_t number : 63;
  uint64_t is_region : 1;
  uint64_t members;
};

// Of a segment that ends in a fault of the CPU, only the inputs and the written lines are exact.
inline bool is_fault(const Request& request) {
  return request.header.service == Service::kCrash && request.value != 0 &&
         request.value != SIGABRT;
}

struct AccessedPart;
struct SegmentEntry;
struct SegmentSummary;
struct TrackedWrite;

// What the PredictingMachine knows of one SegmentEntry. It outlasts the entry's eviction.
struct alignas(kLineSize) SegmentOutline {
  const SegmentSummary* summary;
  // These two are copies from `summary`, which an executed schedule then need not load.
  ContentHash hash;
  uint64_t* last_written_value;
  const TrackedWrite* writes;
  uint32_t tracked_word_count;  // When `writes` was listed.
  // Only for prefetching: the outline that came a few segments after this one last, and the
  // summary's SegmentResult::memoized_accesses. Both may be null.
  const SegmentOutline* later_outline;
  const SegmentAccesses* stack_accesses;

  // A prediction needs none of the other members.
  const SegmentEntry* entry;  // Null once it is evicted.
  // These are listed at the ConflictFinder's first use of the segment, or at its eviction.
  mutable uint32_t accessed_part_count;
  mutable const AccessedPart* accessed_parts;

  struct Unlinker {
    void operator()(SegmentOutline* outline) const { outline->entry = nullptr; }
  };
};

// Two entries with one key have a difference in their inputs, since their segments do the same
// until the first read of different values.
struct SegmentEntry {
  SegmentEntry() = default;
  SegmentEntry(const SegmentEntry&) = delete;  // `result` points into the entry.

  static void* operator new(size_t size) { return allocate_dense_block(size); }
  static void operator delete(void* pointer) { get_dense_heap().free_block(pointer); }

  // For the caches.
  struct Usage {
    uint64_t serial_number = 0;
    uint64_t path_hash = 0;  // In the SegmentCache. It is mostly the same after an eviction.
    uint64_t unexported_tick_count = 0;  // How long the segment ran, until peers are offered it.
    uint64_t last_use = 0;
    uint64_t hit_count = 0;
  } usage;
  // For the WatchedAccessCache. The watched set only grows, so equal counts mean equal granules.
  mutable struct Watch {
    uint32_t watched_count = 0;   // The size of that set when the other member was computed.
    uint32_t accessed_count = 0;  // Of its granules.
  } watch;
  std::unique_ptr<SegmentOutline, SegmentOutline::Unlinker> outline;
  DenseVector<FootprintPart> footprint;  // Covers `inputs` and `outputs`.
  SegmentKey key;
  SegmentResult result;
  SegmentAccesses accesses;

  // A segment that follows a tape mostly needs none of the other members.
  MemoryImage inputs;
  MemoryImage outputs;
  std::vector<PageAccess> individual_accesses;
  std::vector<uint64_t> masks;  // Of `individual_accesses`.
  std::unique_ptr<FusedSteps> fused_steps;
  struct Links {
    // The entry that followed this one last, and whether it did so the time before too.
    SegmentEntry* successor = nullptr;
    bool has_stable_successor = false;
  } links;
  // For the eviction.
  struct Cost {
    uint64_t tick_count = 1;  // Of running and recording the segment, or of importing it.
    uint64_t size_bytes = 1;  // As of the last eviction; see entry_sizes.h.
  } cost;

  void prefetch_followed_members() const {
    // The entry is aligned to 16 bytes.
    constexpr uint64_t kSize = sizeof usage + sizeof watch + sizeof outline + sizeof footprint +
                               sizeof key + sizeof result + offsetof(SegmentAccesses, pages) +
                               kLineSize - 16;
    prefetch_bytes(this, kSize);
  }
  bool is_applicable(const SegmentKey& current_key, VersionedMemory& memory) const {
    if (key != current_key) return false;
    prefetch_parts();
    return inputs.is_in_memory(memory);
  }
  void prefetch_lists() const;
  void prefetch_parts() const;
  // Computes `footprint`, the summaries of `accesses`, and all pointers into the entry.
  void finish_entry();
};

// The parts that entries share.
struct SegmentParts {
  InternTable<RegionImage> images;
  InternTable<RegionAccesses> access_sets;
};

}  // namespace heddle::runtime
