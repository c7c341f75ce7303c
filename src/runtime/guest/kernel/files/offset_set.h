#pragma once

#include "runtime/guest/kernel/core/kernel_thread.h"

namespace heddle::runtime {

// A set of file offsets, stored as ranges. A range whose end is not above its begin is empty.
class OffsetSet {
 public:
  void insert(AddressRange range) { set_membership(range, true); }
  void erase(AddressRange range) { set_membership(range, false); }
  bool contains(uint64_t offset) const { return count_boundaries(offset + 1) % 2 != 0; }
  uint64_t count_members() const;
  // Makes the next change allocate new memory, so that copies of the set stay independent.
  void freeze_storage() { capacity_ = size_; }

  // Returns the lowest offset from `offset` up that is a member, or none if `is_member` is false.
  // Returns UINT64_MAX if there is no such offset.
  uint64_t find_next_offset(uint64_t offset, bool is_member) const;

 private:
  // Returns the number of boundaries below `offset`.
  uint32_t count_boundaries(uint64_t offset) const;
  void set_membership(AddressRange range, bool is_member);

  uint64_t* boundaries_ = nullptr;  // The begin and the end of each range, strictly ascending.
  uint32_t size_ = 0;
  uint32_t capacity_ = 0;
};

}  // namespace heddle::runtime
