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
    for (volatile uint8_t* flag = get_line_flags(begin); flag <= get_line_flags(end - 1); ++flag) {
      *flag = 1;
    }
    if (update_shadow(get_shadow(begin), end - begin, marks) && marks == kAllocated) {
      page_tracker->statuses[page].has_use_after_free = true;
    }
    begin = end;
  }
  return is_watched;
}

}  // namespace heddle::runtime
