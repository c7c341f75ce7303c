#include "runtime/guest/kernel/files/file_content.h"

#include <algorithm>

namespace heddle::runtime {
namespace {

constexpr uint64_t kBlockSize = 4 * kPageSize;
constexpr uint32_t kIndexBits = 6;
using Node = std::array<void*, 1 << kIndexBits>;

constexpr uint64_t get_covered_size(uint32_t height) { return kBlockSize << kIndexBits * height; }

void*& get_child(void* node, uint32_t height, uint64_t offset) {
  return (*static_cast<Node*>(
      node))[offset / kBlockSize >> kIndexBits * (height - 1) & ((1 << kIndexBits) - 1)];
}

}  // namespace

void FileContent::set_input(std::span<uint8_t> bytes) {
  input_ = bytes.data();
  input_size_ = size_ = bytes.size();
}

std::span<uint8_t> FileContent::get_unchanged_input() const {
  return {input_, root_ == nullptr && !is_resized_ ? input_size_ : 0};
}

void FileContent::set_size(uint64_t size) {
  input_size_ = std::min(input_size_, size);
  if (size < size_) clear_blocks(root_, height_, 0, {size, UINT64_MAX});
  is_resized_ = true;
  size_ = size;
}

FileContent::Extent FileContent::find_extent(uint64_t offset, uint64_t size) const {
  size = std::min(size, kBlockSize - offset % kBlockSize);
  void* node = offset < get_covered_size(height_) ? root_ : nullptr;
  for (uint32_t height = height_; height != 0 && node != nullptr; --height) {
    node = get_child(node, height, offset);
  }
  if (node != nullptr) return {static_cast<uint8_t*>(node) + offset % kBlockSize, size};
  if (offset < input_size_) return {input_ + offset, std::min(size, input_size_ - offset)};
  return {nullptr, size};
}

FileContent::Extent FileContent::create_extent(uint64_t offset, uint64_t size) {
  for (; offset >= get_covered_size(height_); ++height_) {
    if (root_ == nullptr) continue;
    auto* node = static_cast<Node*>(allocate_memory(sizeof(Node)));
    node->front() = std::exchange(root_, node);
  }
  void** link = &root_;
  for (uint32_t height = height_; height != 0; --height) {
    if (*link == nullptr) *link = allocate_memory(sizeof(Node));
    link = &get_child(*link, height, offset);
  }
  const uint64_t begin = offset - offset % kBlockSize;
  if (*link == nullptr) {
    *link = allocate_buffer(kBlockSize, true);
    if (begin < input_size_)
      copy_bytes(*link, input_ + begin, std::min(kBlockSize, input_size_ - begin));
  }
  return {static_cast<uint8_t*>(*link) + (offset - begin),
          std::min(size, begin + kBlockSize - offset)};
}

void FileContent::copy_to_memory(AddressRange range, uint8_t* destination) const {
  for (uint64_t offset = range.begin, end = std::min(range.end, size_); offset < end;) {
    const Extent extent = find_extent(offset, end - offset);
    if (extent.bytes != nullptr)
      copy_bytes(destination + (offset - range.begin), extent.bytes, extent.size);
    offset += extent.size;
  }
}

void FileContent::copy_from_memory(AddressRange range, const uint8_t* source) {
  for (uint64_t offset = range.begin, end = std::min(range.end, size_); offset < end;) {
    const Extent extent = create_extent(offset, end - offset);
    copy_bytes(extent.bytes, source + (offset - range.begin), extent.size);
    offset += extent.size;
  }
}

void FileContent::clear_range(AddressRange range) {
  for (uint64_t offset = range.begin; offset < std::min(range.end, input_size_);) {
    offset += create_extent(offset, kBlockSize).size;
  }
  clear_blocks(root_, height_, 0, range);
}

void FileContent::clear_blocks(void*& node, uint32_t height, uint64_t begin, AddressRange range) {
  const AddressRange part{std::max(begin, range.begin),
                          std::min(begin + get_covered_size(height), range.end)};
  if (node == nullptr || part.begin >= part.end) return;
  if (height != 0) {
    for (void*& child : *static_cast<Node*>(node)) {
      clear_blocks(child, height - 1, begin, range);
      begin += get_covered_size(height - 1);
    }
  } else if (part.size() == kBlockSize && begin >= input_size_) {
    free_buffer(static_cast<uint8_t*>(std::exchange(node, nullptr)), kBlockSize);
  } else {
    clear_bytes(static_cast<uint8_t*>(node) + (part.begin - begin), part.size());
  }
}

}  // namespace heddle::runtime
