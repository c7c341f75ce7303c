// The bytes of a regular file: a sparse tree of written blocks over the unchanged bytes of an input
// file. As in ext4 and tmpfs, each page has data or is a hole, and a hole may have reserved space.
#pragma once

#include <span>

#include "runtime/guest/kernel/files/offset_set.h"

namespace heddle::runtime {

// Whether the kPageSize bytes at `bytes` are all 0.
bool is_zero_page(const uint8_t* bytes);

class FileContent {
 public:
  static constexpr uint64_t kMaxSize = uint64_t{1} << 44;
  static constexpr AddressRange kAllOffsets{0, kMaxSize};

  // A view is a further real mapping of an input file, which the program can get without a copy.
  // The views follow the input's own bytes, at multiples of the stride.
  static constexpr uint32_t kViewCount = 16;
  static uint64_t get_view_stride(uint64_t size) { return align_up(size, kPageSize) + kPageSize; }

  void set_input(std::span<uint8_t> bytes, bool has_views);
  // The input has only zeros in the whole pages `range`. They keep their space, as after fallocate.
  void mark_unwritten_input(AddressRange range) {
    holes_.insert(range);
    reserved_.insert(range);
  }
  // Call it after the last mark_unwritten_input, since an unchanged content may be copied.
  void finish_input() {
    holes_.freeze_storage();
    reserved_.freeze_storage();
  }
  // Returns 0 if the file has no views or has changed.
  uint64_t get_view_address(uint32_t index) const;
  void discard_views() { has_views_ = false; }

  uint64_t get_size() const { return size_; }
  uint64_t get_page_aligned_size() const { return align_up(size_, kPageSize); }
  void set_size(uint64_t size);
  // Extends the file to cover `range`, whose pages then have data.
  void add_data_range(AddressRange range);
  // These two keep the size. The first gives the pages of `range` space, and the second clears it.
  void reserve_range(AddressRange range);
  void punch_hole(AddressRange range);

  uint64_t count_allocated_bytes() const;
  // Returns the next offset from `offset` up in a hole, or with data, or else the size.
  uint64_t find_next_offset(uint64_t offset, bool is_hole) const {
    return std::min(holes_.find_next_offset(offset, is_hole), size_);
  }

  struct Extent {
    uint8_t* bytes;  // Null for zeros.
    uint64_t size;
  };

  // These return the contiguous bytes at `offset`, at least one and at most `size`. The second
  // result is writable, and requires a range with data.
  Extent find_extent(uint64_t offset, uint64_t size) const;
  Extent create_extent(uint64_t offset, uint64_t size);

  // Bytes beyond the end are zeros. If `is_zeroed`, the destination holds only zeros already.
  void copy_to_memory(AddressRange range, uint8_t* destination, bool is_zeroed) const;
  // Ignores the part of `range` that is beyond the end. `source` must be in a mapping of the file.
  void copy_from_memory(AddressRange range, const uint8_t* source);

 private:
  void clear_blocks(void*& node, uint32_t height, uint64_t begin, AddressRange range);

  void* root_ = nullptr;  // A block if height_ is 0, else an array of nodes.
  uint32_t height_ = 0;
  bool has_views_ = false;
  uint64_t size_ = 0;
  uint8_t* input_ = nullptr;
  uint64_t input_size_ = 0;  // Shrinks with the file.
  OffsetSet holes_;          // Whole pages, below the page-aligned size.
  OffsetSet reserved_;       // Whole pages with space and without data, also beyond the end.
};

}  // namespace heddle::runtime
