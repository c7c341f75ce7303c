// The update of shadow bytes. It is inlined, since the library calls that need it are mostly short.
#pragma once

#include <immintrin.h>

#include <cstring>

#include "runtime/host/shadow/marks.h"

namespace heddle::runtime {

inline constexpr uint8_t kCheckedAccess = kCheckedRead | kCheckedWrite;

using Vector16 = long long __attribute__((vector_size(16)));
using Vector32 = long long __attribute__((vector_size(32)));

inline bool is_zero(uint64_t bits) { return bits == 0; }
inline bool is_zero(Vector16 bits) { return _mm_testz_si128(bits, bits) != 0; }
inline bool is_zero(Vector32 bits) { return _mm256_testz_si256(bits, bits) != 0; }

// Adds marks to each byte of a word or vector.
template <typename Bytes>
struct MarkUpdate {
  static Bytes repeat_byte(uint64_t byte) {
    return Bytes{} | static_cast<int64_t>(byte * 0x0101'0101'0101'0101);
  }

  explicit MarkUpdate(uint8_t marks)
      : added(repeat_byte(marks & ~kInput)),
        input(repeat_byte(marks & kInput)),
        removed(repeat_byte(((marks & kFreed) != 0 ? kCheckedAccess : 0) |
                            ((marks & kAllocated) != 0 ? uint8_t{kFreed} : 0))) {}

  Bytes apply_to(Bytes old) const { return (old & ~removed) | added | (~(old << 1) & input); }

  Bytes added;
  Bytes input;
  Bytes removed;
};

// Requires a `size` of at least sizeof(Bytes). The last update overlaps the one before, because a
// wider update than the access would have to wait for the stores of the neighbours' marks.
template <typename Bytes>
[[gnu::always_inline]] inline bool update_marks(uint8_t* shadow, uint64_t size, uint8_t marks) {
  const MarkUpdate<Bytes> update(marks);
  Bytes previous_marks{};
  const auto load_updated = [&](uint64_t offset) -> Bytes {
    Bytes old;
    std::memcpy(&old, shadow + offset, sizeof old);
    previous_marks |= old;
    return update.apply_to(old);
  };
  const auto store_marks = [&](uint64_t offset, Bytes updated) {
    std::memcpy(shadow + offset, &updated, sizeof updated);
  };
  const uint64_t last_offset = size - sizeof(Bytes);
  const Bytes last = load_updated(last_offset);
  store_marks(0, load_updated(0));
  for (uint64_t offset = sizeof(Bytes); offset < last_offset; offset += sizeof(Bytes)) {
    store_marks(offset, load_updated(offset));
  }
  store_marks(last_offset, last);
  return !is_zero(previous_marks & update.repeat_byte(kCheckedAccess));
}

// Returns whether the shadow of `range` has `marks`, apart from kInput. It may miss that for a
// `range` of less than 4 or more than 64 bytes.
[[gnu::always_inline]] inline bool has_shadow_marks(AddressRange range, uint8_t marks) {
  const auto test_ends = [&]<typename Bytes>(Bytes first) {
    Bytes last;
    std::memcpy(&first, get_shadow(range.begin), sizeof first);
    std::memcpy(&last, get_shadow(range.end - sizeof last), sizeof last);
    return is_zero(~(first & last) & MarkUpdate<Bytes>::repeat_byte(marks & ~kInput));
  };
  const uint64_t size = range.size();
  if (size > 32) return size <= 64 && test_ends(Vector32{});
  if (size >= 16) return test_ends(Vector16{});
  if (size >= 8) return test_ends(uint64_t{});
  return size >= 4 && test_ends(uint32_t{});
}

// Adds `marks` to the shadow as mark_range does. `range` must be a non-empty part of one touched
// page. Returns whether any of its bytes had a checked access in the shadow before.
[[gnu::always_inline]] inline bool mark_bytes(AddressRange range, uint8_t marks) {
  uint8_t* const last_flag = get_line_flags(range.end - 1);
  *get_line_flags(range.begin) = kHasShadowMarks;
  *last_flag = kHasShadowMarks;
  uint8_t* const shadow = get_shadow(range.begin);
  const uint64_t size = range.size();
  if (size > 32) {
    for (uint8_t* flag = get_line_flags(range.begin) + 1; flag < last_flag; ++flag) {
      *flag = kHasShadowMarks;
    }
    return update_marks<Vector32>(shadow, size, marks);
  }
  if (size >= 16) return update_marks<Vector16>(shadow, size, marks);
  if (size >= 8) return update_marks<uint64_t>(shadow, size, marks);
  if (size >= 4) return update_marks<uint32_t>(shadow, size, marks);
  return update_marks<uint8_t>(shadow, size, marks);
}

}  // namespace heddle::runtime
