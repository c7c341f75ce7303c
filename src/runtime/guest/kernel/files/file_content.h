// The bytes of a regular file: a sparse tree of written blocks over the unchanged bytes of an input
// file.
#pragma once

#include <span>

#include "runtime/guest/kernel/core/kernel_thread.h"

namespace heddle::runtime {

class FileContent {
 public:
  static constexpr uint64_t kMaxSize = uint64_t{1} << 44;

  uint64_t get_size() const { return size_; }
  void set_size(uint64_t size);
  void set_input(std::span<uint8_t> bytes);

  // Returns the input file's memory if the file is unchanged, else an empty span.
  std::span<uint8_t> get_unchanged_input() const;

  struct Extent {
    uint8_t* bytes;  // Null in a hole.
    uint64_t size;
  };

  // These return the contiguous bytes at `offset`, at least one and at most `size`. The range must
  // be within the file. The second result is writable.
  Extent find_extent(uint64_t offset, uint64_t size) const;
  Extent create_extent(uint64_t offset, uint64_t size);

  // These three ignore the part of the range that is beyond the end. The first skips holes.
  void copy_to_memory(AddressRange range, uint8_t* destination) const;
  void copy_from_memory(AddressRange range, const uint8_t* source);
  void clear_range(AddressRange range);

 private:
  void clear_blocks(void*& node, uint32_t height, uint64_t begin, AddressRange range);

  void* root_ = nullptr;  // A block if height_ is 0, else an array of nodes.
  uint32_t height_ = 0;
  uint64_t size_ = 0;
  uint8_t* input_ = nullptr;
  uint64_t input_size_ = 0;  // Shrinks with the file.
  bool is_resized_ = false;
};

}  // namespace heddle::runtime
