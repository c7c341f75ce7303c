#include "runtime/access/range_marks.h"

#include <immintrin.h>

#include <algorithm>

namespace heddle::runtime {
namespace {

constexpr uint8_t kCheckedAccess = kCheckedRead | kCheckedWrite;

__m256i repeat_byte(uint64_t byte) { return _mm256_set1_epi8(static_cast<char>(byte)); }

// Returns whether any of the bytes had a checked access before.
bool update_shadow(uint8_t* shadow, uint64_t size, uint8_t marks) {
  const __m256i added = repeat_byte(marks & ~kInput);
  const __m256i input = repeat_byte(marks & kInput);
  const __m256i removed = repeat_byte(((marks & kFreed) != 0 ? kCheckedAccess : 0) |
                                      ((marks & kAllocated) != 0 ? uint8_t{kFreed} : 0));
  __m256i previous_marks{};
  const auto update_vector = [&](__m256i selected) {
    auto* address = reinterpret_cast<__m256i*>(shadow);
    const __m256i old = _mm256_loadu_si256(address);
    const __m256i updated = (old & ~removed) | added | (~(old << 1) & input);
    _mm256_storeu_si256(address, (updated & selected) | (old & ~selected));
    previous_marks |= old & selected;
  };
  for (; size > sizeof(__m256i); size -= sizeof(__m256i), shadow += sizeof(__m256i)) {
    update_vector(repeat_byte(0xff));
  }
  const __m256i byte_indexes = _mm256_set_epi64x(0x1f1e1d1c1b1a1918, 0x1716151413121110,
                                                 0x0f0e0d0c0b0a0908, 0x0706050403020100);
  update_vector(_mm256_cmpgt_epi8(repeat_byte(size), byte_indexes));
  return _mm256_testz_si256(previous_marks, repeat_byte(kCheckedAccess)) == 0;
}

// The range must be within one page.
bool mark_bytes(AddressRange range, uint8_t marks) {
  // Volatile, or the compiler calls memset for one or two bytes.
  for (volatile uint8_t* flag = get_line_flags(range.begin); flag <= get_line_flags(range.end - 1);
       ++flag) {
    *flag = 1;
  }
  return update_shadow(get_shadow(range.begin), range.size(), marks);
}

// Marks a whole page without using its shadow. That needs a shadow without marks, which the last
// line of the previous page may also have set.
bool try_mark_whole_page(uint64_t page, uint8_t marks) {
  PageTracker::PageStatus& status = page_tracker->statuses[page];
  if (status.is_watched || get_flagged_lines(page) != 0 ||
      (get_line_flags(page * kPageSize)[-1] != 0 && *get_shadow(page * kPageSize) != 0)) {
    return false;
  }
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
  if (mark_bytes(range, marks) && marks == kAllocated) status.has_use_after_free = true;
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
    if (marks == kAllocated || marks == kFreed) {
      mark_heap_event({begin, end}, marks);
    } else if (end - begin < kPageSize || !try_mark_whole_page(page, marks)) {
      mark_bytes({begin, end}, marks);
    }
    begin = end;
  }
  return is_watched;
}

}  // namespace heddle::runtime
