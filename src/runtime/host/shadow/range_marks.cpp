#include "runtime/host/shadow/range_marks.h"

#include <immintrin.h>

#include <algorithm>
#include <cstring>

namespace heddle::runtime {
namespace {

using Vector = long long __attribute__((vector_size(32)));

constexpr uint8_t kCheckedAccess = kCheckedRead | kCheckedWrite;

// Updates as many whole `Bytes` as `shadow` has, and advances it. A wider update than the access
// would have to wait for the stores of the neighbours' marks. Returns whether any of the bytes had
// a checked access before.
template <typename Bytes>
bool update_marks(AddressRange& shadow, uint8_t marks) {
  if (shadow.size() < sizeof(Bytes)) return false;
  const auto repeat_byte = [](uint64_t byte) -> Bytes {
    return Bytes{} | static_cast<int64_t>(byte * 0x0101'0101'0101'0101);
  };
  const Bytes added = repeat_byte(marks & ~kInput);
  const Bytes input = repeat_byte(marks & kInput);
  const Bytes removed = repeat_byte(((marks & kFreed) != 0 ? kCheckedAccess : 0) |
                                    ((marks & kAllocated) != 0 ? uint8_t{kFreed} : 0));
  Bytes previous_marks{};
  for (; shadow.size() >= sizeof(Bytes); shadow.begin += sizeof(Bytes)) {
    Bytes old;
    std::memcpy(&old, to_pointer(shadow.begin), sizeof old);
    const Bytes updated = (old & ~removed) | added | (~(old << 1) & input);
    std::memcpy(to_pointer(shadow.begin), &updated, sizeof updated);
    previous_marks |= old;
  }
  if constexpr (std::is_integral_v<Bytes>) {
    return (previous_marks & repeat_byte(kCheckedAccess)) != 0;
  } else {
    return _mm256_testz_si256(previous_marks, repeat_byte(kCheckedAccess)) == 0;
  }
}

// The range must be within one page.
bool mark_bytes(AddressRange range, uint8_t marks) {
  // Volatile, or the compiler calls memset for one or two bytes.
  for (volatile uint8_t* flag = get_line_flags(range.begin); flag <= get_line_flags(range.end - 1);
       ++flag) {
    *flag = 1;
  }
  AddressRange shadow{range.begin - kShadowDistance, range.end - kShadowDistance};
  bool had_access = update_marks<Vector>(shadow, marks);
  had_access |= update_marks<uint64_t>(shadow, marks);
  had_access |= update_marks<uint32_t>(shadow, marks);
  had_access |= update_marks<uint8_t>(shadow, marks);
  return had_access;
}

// Marks a whole page without using its shadow. kTouched and kInput depend on the order of accesses,
// so they need a shadow without marks, which the last line of the previous page may also have set.
bool try_mark_whole_page(uint64_t page, uint8_t marks) {
  PageTracker::PageStatus& status = page_tracker->statuses[page];
  const auto has_marks = [&] {
    return get_flagged_lines(page) != 0 ||
           (get_line_flags(page * kPageSize)[-1] != 0 && *get_shadow(page * kPageSize) != 0);
  };
  if (status.is_watched || ((marks & kTouched) != 0 && has_marks())) return false;
  status.whole_page_marks |= (status.whole_page_marks & kTouched) != 0 ? marks & ~kInput : marks;
  return true;
}

void mark_heap_event(AddressRange range, uint8_t marks) {
  const uint64_t page = range.begin / kPageSize;
  PageTracker::PageStatus& status = page_tracker->statuses[page];
  // The event removes checked accesses, so those must be in the shadow.
  if (const uint8_t checked = status.whole_page_marks & kCheckedAccess) {
    status.whole_page_marks &= ~kCheckedAccess;
    mark_bytes({page * kPageSize, (page + 1) * kPageSize}, checked);
  }
  const bool had_access = mark_bytes(range, marks == kRedZoneMarks ? uint8_t{kFreed} : marks);
  if (had_access && marks != kFreed) status.has_use_after_free = true;
}

}  // namespace

bool mark_range(AddressRange range, uint8_t marks) {
  bool is_watched = false;
  for (uint64_t begin = range.begin; begin < range.end;) {
    const uint64_t page = begin / kPageSize;
    const uint64_t end = std::min(range.end, (page + 1) * kPageSize);
    if (get_page_flag(page) == 0) {
      heddle_touch_page(page);
      is_watched |= get_page_flag(page) == 0;
    }
    if ((marks & (kAllocated | kFreed)) != 0) {
      mark_heap_event({begin, end}, marks);
    } else if (end - begin < kPageSize || !try_mark_whole_page(page, marks)) {
      mark_bytes({begin, end}, marks);
    }
    begin = end;
  }
  return is_watched;
}

}  // namespace heddle::runtime
