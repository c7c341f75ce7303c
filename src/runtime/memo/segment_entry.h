// A memoized segment: everything that it read, and everything that it did.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "runtime/access/collector.h"
#include "runtime/memo/versioned_memory.h"
#include "runtime/primitives/machine.h"

namespace heddle::runtime {

// The inputs of a segment other than memory.
struct SegmentKey {
  Word reply;
  Context context;
  uint64_t thread;

  bool operator==(const SegmentKey&) const = default;
};

// Some bytes of an aligned 8-byte word.
struct WordSelector {
  uint64_t address;
  uint64_t bit_mask;
};

class SegmentEntry {
 public:
  struct Difference {
    WordSelector selector;
    uint64_t own_value;
    uint64_t other_value;
  };

  // Records the segment that has just run, and commits its writes to `memory`. If the result is
  // Service::kNeedsReplay, the writes are reverted instead.
  SegmentEntry(const SegmentKey& key, const SegmentResult& result, const AccessCollector& collector,
               VersionedMemory& memory);

  bool matches_inputs(const SegmentKey& key, VersionedMemory& memory) const;
  void apply_outputs(VersionedMemory& memory) const;
  bool touches_pages(PageRange pages) const;
  const SegmentResult& get_result() const { return result_; }

  // Finds a word that both segments read with different values. Two segments with one key have one,
  // since they do the same until the first such read.
  std::optional<Difference> find_difference(const SegmentEntry& other) const;

  void mark_contents(PageStore& store) const;

 private:
  struct LineImage {
    uint64_t address;
    uint64_t mask;
    uint8_t bytes[kLineSize];
  };

  // Only `bytes` of `content` belong to the image.
  struct PageImage {
    uint64_t page;
    const PageContent* content;
    ByteSet bytes;
  };

  struct PageOutput : PageImage {
    const PageContent* original_content;  // If the page has this content, all of `content` applies.
  };

  void record_page(const PageEffect& effect, const AccessCollector& collector,
                   VersionedMemory& memory);
  ByteSet adopt_bytes(const ByteSet& bytes, const AccessCollector& collector) const;

  SegmentKey key_;
  // Each by ascending address.
  std::vector<LineImage> input_lines_;
  std::vector<PageImage> input_pages_;
  std::vector<LineImage> output_lines_;
  std::vector<PageOutput> output_pages_;
  SegmentResult result_;
  std::vector<PageAccess> accesses_;
  std::vector<PageAccess> machine_accesses_;
  std::vector<uint64_t> masks_;
};

}  // namespace heddle::runtime
