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

AddressRange get_enclosing_pages(AddressRange range) {
  return {range.begin & -kPageSize, align_up(range.end, kPageSize)};
}

}  // namespace

bool is_zero_page(const uint8_t* bytes) {
  const auto* words = to_pointer<uint64_t>(to_address(bytes));
  uint64_t bits = 0;
  for (size_t index = 0; index < kPageSize / sizeof bits; ++index) bits |= words[index];
  return bits == 0;
}

void FileContent::set_input(std::span<uint8_t> bytes, bool has_views) {
  input_ = bytes.data();
  input_size_ = size_ = bytes.size();
  has_views_ = has_views;
}

uint64_t FileContent::get_view_address(uint32_t index) const {
  if (!has_views_ || root_ != nullptr) return 0;
  return to_address(input_) + (index + 1) * get_view_stride(size_);
}

void FileContent::set_size(uint64_t size) {
  const AddressRange later_pages{align_up(size, kPageSize), kMaxSize};
  if (size <= size_) {
    clear_blocks(root_, height_, 0, {size, UINT64_MAX});
    holes_.erase(later_pages);
    reserved_.erase(later_pages);
  } else {
    holes_.insert({get_page_aligned_size(), later_pages.begin});
  }
  input_size_ = std::min(input_size_, size);
  size_ = size;
  discard_views();
}

void FileContent::add_data_range(AddressRange range) {
  const AddressRange pages = get_enclosing_pages(range);
  holes_.insert({get_page_aligned_size(), pages.begin});
  holes_.erase(pages);
  reserved_.erase(pages);
  size_ = std::max(size_, range.end);
}

void FileContent::reserve_range(AddressRange range) {
  const AddressRange pages = get_enclosing_pages(range);
  reserved_.insert({std::max(pages.begin, get_page_aligned_size()), pages.end});
  for (AddressRange hole{0, pages.begin};
       (hole.begin = holes_.find_next_offset(hole.end, true)) < pages.end;) {
    hole.end = holes_.find_next_offset(hole.begin, false);
    reserved_.insert(intersect_ranges(hole, pages));
  }
}

void FileContent::punch_hole(AddressRange range) {
  for (uint64_t offset = range.begin; offset < std::min(range.end, input_size_);) {
    offset += create_extent(offset, kBlockSize).size;
  }
  clear_blocks(root_, height_, 0, range);
  const AddressRange pages{align_up(range.begin, kPageSize), range.end & -kPageSize};
  holes_.insert({pages.begin, std::min(pages.end, get_page_aligned_size())});
  reserved_.erase(pages);
}

uint64_t FileContent::count_allocated_bytes() const {
  return get_page_aligned_size() - holes_.count_members() + reserved_.count_members();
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

void FileContent::copy_to_memory(AddressRange range, uint8_t* destination, bool is_zeroed) const {
  const uint64_t end = is_zeroed ? std::min(range.end, size_) : range.end;
  for (uint64_t offset = range.begin; offset < end;) {
    const Extent extent = find_extent(offset, end - offset);
    if (extent.bytes != nullptr) {
      copy_bytes(destination, extent.bytes, extent.size);
    } else if (!is_zeroed) {
      clear_bytes(destination, extent.size);
    }
    offset += extent.size;
    destination += extent.size;
  }
}

void FileContent::copy_from_memory(AddressRange range, const uint8_t* source) {
  for (uint64_t offset = range.begin, end = std::min(range.end, size_); offset < end;) {
    const uint64_t size = std::min(end, align_up(offset + 1, kPageSize)) - offset;
    if (!holes_.contains(offset) || !is_zero_page(to_pointer(to_address(source) & -kPageSize))) {
      add_data_range({offset, offset + size});
      copy_bytes(create_extent(offset, size).bytes, source, size);
    }
    offset += size;
    source += size;
  }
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
