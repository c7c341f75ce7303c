#include "runtime/guest/kernel/files/offset_set.h"

namespace heddle::runtime {

uint64_t OffsetSet::count_members() const {
  uint64_t count = 0;
  for (uint32_t index = 0; index < size_; index += 2) {
    count += boundaries_[index + 1] - boundaries_[index];
  }
  return count;
}

uint64_t OffsetSet::find_next_offset(uint64_t offset, bool is_member) const {
  const uint32_t index = count_boundaries(offset + 1);
  if ((index % 2 != 0) == is_member) return offset;
  return index < size_ ? boundaries_[index] : UINT64_MAX;
}

uint32_t OffsetSet::count_boundaries(uint64_t offset) const {
  return std::lower_bound(boundaries_, boundaries_ + size_, offset) - boundaries_;
}

void OffsetSet::set_membership(AddressRange range, bool is_member) {
  if (find_next_offset(range.begin, !is_member) >= range.end) return;
  if (size_ == capacity_) {
    capacity_ = 2 * capacity_ + 2;
    auto* boundaries = static_cast<uint64_t*>(allocate_memory(capacity_ * sizeof(uint64_t)));
    copy_bytes(boundaries, boundaries_, size_ * sizeof(uint64_t));
    boundaries_ = boundaries;
  }
  // The boundaries from `first` to `last` are replaced by those ends of `range` at which the
  // membership changes.
  const uint32_t first = count_boundaries(range.begin);
  const uint32_t last = count_boundaries(range.end + 1);
  const bool has_begin = (first % 2 != 0) != is_member;
  const bool has_end = (last % 2 != 0) != is_member;
  const uint32_t new_last = first + (has_begin ? 1 : 0) + (has_end ? 1 : 0);
  const uint32_t moved_count = size_ - last;
  // Without volatile, the compiler may call memmove, which the race detector checks.
  volatile uint64_t* boundaries = boundaries_;
  for (uint32_t count = 0; new_last != last && count < moved_count; ++count) {
    const uint32_t index = new_last < last ? count : moved_count - 1 - count;
    boundaries[new_last + index] = boundaries[last + index];
  }
  if (has_begin) boundaries_[first] = range.begin;
  if (has_end) boundaries_[new_last - 1] = range.end;
  size_ = new_last + moved_count;
}

}  // namespace heddle::runtime
