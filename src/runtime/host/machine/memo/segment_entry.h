// A memoized segment: everything that it read, and everything that it did.
#pragma once

#include <cstring>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "runtime/host/machine/memo/versioned_memory.h"
#include "runtime/host/model/machine.h"
#include "runtime/host/shadow/collector.h"

namespace heddle::runtime {

// The inputs of a segment other than memory.
struct SegmentKey {
  Word reply;
  Context context;
  uint64_t thread;

  bool operator==(const SegmentKey&) const = default;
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

  SegmentEntry(SegmentEntry&&) = default;

  // Returns null for a page that is not available.
  using PageFinder = std::function<const PageContent*(const ContentHash&)>;

  std::string encode_entry(const PageStore& store) const;
  // The result lacks its pages, since the first few usually show that it does not apply.
  // matches_inputs and find_difference ignore the input pages that are missing.
  static SegmentEntry decode_entry(std::string_view encoding);
  bool has_all_inputs() const {
    return input_pages_.empty() || input_pages_.back().content != nullptr;
  }
  // These return false if a page is not available.
  bool load_more_inputs(const PageFinder& find_page);
  bool load_outputs(const PageFinder& find_page);
  // A decoded entry must pass these before matches_inputs and apply_outputs respectively.
  bool has_writable_inputs(VersionedMemory& memory) const;
  bool has_writable_outputs(VersionedMemory& memory) const;

  const SegmentKey& get_key() const { return key_; }
  bool matches_inputs(const SegmentKey& key, VersionedMemory& memory) const;
  void apply_outputs(VersionedMemory& memory) const;
  // Loads the inputs and logs the outputs, so that the segment can run untracked and be rolled
  // back.
  void prepare_native_run(VersionedMemory& memory) const;
  bool touches_pages(PageRange pages) const;
  const SegmentResult& get_result() const { return result_; }

  // Finds a word that both segments read with different values. Two segments with one key have one,
  // since they do the same until the first such read.
  std::optional<Difference> find_difference(const SegmentEntry& other) const;

  // Returns `value`, the selected bytes after the segment, with those that it read as they were.
  uint64_t restore_input(const WordSelector& selector, uint64_t value) const;

  // Those of the input pages, then the new and the original one of each output page.
  std::vector<const PageContent*> list_contents() const;
  size_t count_images() const {
    return input_lines_.size() + input_pages_.size() + output_lines_.size() + output_pages_.size();
  }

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

  // Some bytes of one line.
  struct LineView {
    uint64_t mask = 0;
    const uint8_t* bytes = nullptr;
  };

  SegmentEntry() = default;

  static LineView view_line(const PageImage& image, uint64_t line);
  static std::optional<Difference> compare_lines(uint64_t address, LineView own, LineView other);
  const PageImage* find_input_page(uint64_t page) const;
  // `page` is the result of find_input_page for `address`.
  LineView view_input_line(const PageImage* page, uint64_t address) const;
  void visit_fields(auto& visit);
  void record_page(const PageEffect& effect, const AccessCollector& collector,
                   VersionedMemory& memory);
  // `masks` is the array that `bytes` points into, of which masks_ is a copy.
  ByteSet adopt_bytes(const ByteSet& bytes, const uint64_t* masks) const;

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
  std::vector<ContentHash> content_hashes_;  // Of a decoded entry, until load_outputs.
};

}  // namespace heddle::runtime
