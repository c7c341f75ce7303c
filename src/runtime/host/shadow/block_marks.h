// The marks of a small heap block and of its red zone, which are set in one pass.
#pragma once

#include "runtime/host/shadow/range_marks.h"

namespace heddle::runtime {

// Marks to remove from a byte, and marks to add afterwards.
struct MarkChange {
  uint8_t removed = 0;
  uint8_t added = 0;
};

inline constexpr MarkChange kAllocation{kFreed, kAllocated};
inline constexpr MarkChange kDeallocation{kCheckedAccess, kFreed};
inline constexpr uint64_t kBlockMarkAlignment = sizeof(Vector16);

// The marks of `range`, whose ends are multiples of kBlockMarkAlignment.
struct BlockMarks {
  AddressRange range;
  uint64_t head_size;  // The first bytes get `head`, and the others `tail`.
  MarkChange head;
  MarkChange tail;
  // For the whole units of kBlockMarkAlignment bytes with a byte of the head.
  uint8_t unit_marks = 0;
};

// Returns false, and changes no mark, unless `marks.range` is a short part of one page that the
// segment has prepared, without line marks. As a heap event of mark_range does, it notes a checked
// access if `head` adds kAllocated.
[[gnu::always_inline]] inline bool try_mark_block(const BlockMarks& marks) {
  constexpr uint64_t kMaxSize = 240;  // Offsets must fit into a byte.
  const uint64_t begin = marks.range.begin;
  const uint64_t end = marks.range.end;
  const uint64_t page = begin / kPageSize;
  if (end - begin > kMaxSize || (end - 1) / kPageSize != page || !kGuestMemory.contains(begin) ||
      get_page_flag(page) < get_required_flag(marks.unit_marks)) {
    return false;
  }
  // The number of iterations depends only on the size, so the branch is predictable.
  const auto for_each_line = [&](auto visit) {
    for (uint64_t address = begin; address < end; address += kLineSize) visit(address);
    visit(end - 1);
  };
  uint8_t line_marks = 0;
  if (has_line_marks(page)) {
    for_each_line([&](uint64_t address) { line_marks |= *get_line_marks(address); });
  }
  if (line_marks != 0) return false;
  for_each_line([](uint64_t address) { *get_line_flags(address) = kHasShadowMarks; });
  ++get_control_block().search_epoch;

  using Bytes [[gnu::vector_size(kBlockMarkAlignment)]] = uint8_t;
  Bytes offsets{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
  const auto head_size = static_cast<uint8_t>(marks.head_size);
  const auto units_size = static_cast<uint8_t>(align_up(head_size, kBlockMarkAlignment));
  Bytes old_marks{};
  for (uint8_t* shadow = get_shadow(begin); shadow != get_shadow(end); shadow += sizeof(Bytes)) {
    Bytes bytes;
    std::memcpy(&bytes, shadow, sizeof bytes);
    old_marks |= bytes;
    const auto apply_change = [&](MarkChange change) {
      return (bytes & static_cast<uint8_t>(~change.removed)) | change.added;
    };
    bytes = (offsets < head_size ? apply_change(marks.head) : apply_change(marks.tail)) |
            (offsets < units_size ? Bytes{} + marks.unit_marks : Bytes{});
    std::memcpy(shadow, &bytes, sizeof bytes);
    offsets += sizeof(Bytes);
  }
  if (!is_zero(std::bit_cast<Vector16>(old_marks & kCheckedAccess))) {
    record_replaced_access(page, marks.head.added);
  }
  return true;
}

}  // namespace heddle::runtime
