// The memory accesses of one segment, as sets of bytes per page.
#pragma once

#include <bit>
#include <cstdint>
#include <vector>

#include "runtime/abi/address_space.h"

namespace heddle::runtime {

inline constexpr uint64_t kAllBits = ~uint64_t{0};

// Of the line of `address`, in a set of the lines of its page.
constexpr uint64_t get_line_bit(uint64_t address) {
  return uint64_t{1} << address / kLineSize % kLinesPerPage;
}

// Calls visit(index) for each set bit, lowest first.
inline void for_each_bit(uint64_t bits, auto visit) {
  for (; bits != 0; bits &= bits - 1) visit(static_cast<uint64_t>(std::countr_zero(bits)));
}

// A set of bytes of one page.
struct ByteSet {
  uint64_t lines = 0;
  const uint64_t* masks = nullptr;  // One per member of `lines`; null if all those lines are full.

  uint64_t get_mask(uint64_t line) const {
    return masks == nullptr ? kAllBits : masks[std::popcount(lines & ~(kAllBits << line))];
  }
  uint64_t count_masks() const { return masks == nullptr ? 0 : std::popcount(lines); }
  bool is_whole_page() const { return lines == kAllBits && masks == nullptr; }

  // Calls visit(line, mask), lowest line first.
  void for_each_line(auto visit) const {
    if (masks == nullptr) return for_each_bit(lines, [&](uint64_t line) { visit(line, kAllBits); });
    if (lines == kAllBits) {
#pragma GCC ivdep
      for (uint64_t line = 0; line < kLinesPerPage; ++line) visit(line, masks[line]);
      return;
    }
    const uint64_t* mask = masks;
    for_each_bit(lines, [&](uint64_t line) { visit(line, *mask++); });
  }

  bool intersects(const ByteSet& other) const {
    uint64_t common = 0;
    if ((lines & other.lines) == kAllBits && masks != nullptr && other.masks != nullptr) {
      // Threads that interleave the elements of an array. This loop is vectorized.
      for (size_t line = 0; line < kLinesPerPage; ++line) common |= masks[line] & other.masks[line];
      return common != 0;
    }
    for_each_bit(lines & other.lines,
                 [&](uint64_t line) { common |= get_mask(line) & other.get_mask(line); });
    return common != 0;
  }

  bool contains(const ByteSet& other) const {
    uint64_t missing = other.lines & ~lines;
    if (missing != 0 || masks == nullptr) return missing == 0;
    for_each_bit(other.lines,
                 [&](uint64_t line) { missing |= other.get_mask(line) & ~get_mask(line); });
    return missing == 0;
  }
};

enum class AccessKind : uint8_t {
  kRead,
  kWrite,
  kAtomicRead,
  kAtomicWrite,
  kAllocate,
  kFree,
  kUseAfterFree,  // Known without any history: a double free, or a use within the freeing segment.
  kRedZone,       // The bytes become a red zone. Only in a WatchedAccess; a PageAccess has kFree.
  // A thread's accesses to its own returned frames, also only in a WatchedAccess.
  kReadAfterReturn,
  kWriteAfterReturn,
  // The events of host/detect/frame_marks.h, also only in a WatchedAccess. A PageAccess has kFree
  // for the first two, and kAllocate for the last.
  kScopeEnd,
  kFrameRedZone,
  kFrameUnmark,
};

// Whether `kind` is a plain or atomic read or write.
constexpr bool is_read_or_write(AccessKind kind) { return kind <= AccessKind::kAtomicWrite; }

constexpr bool are_conflicting(AccessKind left, AccessKind right) {
  using enum AccessKind;
  const auto is_atomic = [](AccessKind kind) {
    return kind == kAtomicRead || kind == kAtomicWrite;
  };
  const auto is_read = [](AccessKind kind) { return kind == kRead || kind == kAtomicRead; };
  return !(is_atomic(left) && is_atomic(right)) && !(is_read(left) && is_read(right));
}

// Page numbers instead of addresses.
using PageRange = AddressRange;

// A segment lists its kAllocate accesses before its reads and writes, and kFree after them.
struct PageAccess {
  uint64_t page : 56;
  AccessKind kind : 8;
  ByteSet bytes;
  uint64_t page_count = 1;  // More only for whole pages.

  PageRange get_pages() const { return {page, page + page_count}; }
  // From the first accessed line to the last. `end` is below `begin` if there is none.
  AddressRange get_line_bounds() const {
    return {uint64_t{page} * kPageSize + std::countr_zero(bytes.lines) * kLineSize,
            get_pages().end * kPageSize - std::countl_zero(bytes.lines) * kLineSize};
  }
  // From the first accessed byte to the last, of which there must be one.
  AddressRange get_bounds() const {
    const auto [begin, end] = get_line_bounds();
    if (bytes.masks == nullptr) return {begin, end};
    return {begin + std::countr_zero(bytes.masks[0]),
            end - std::countl_zero(bytes.masks[bytes.count_masks() - 1])};
  }
};

// A single access to watched memory.
struct WatchedAccess {
  AccessKind kind;
  uint32_t stack_index;  // In the detector's StackTable.
  AddressRange range;
};

// `range` must be within one line. `mask` stores the mask of its bytes.
inline PageAccess make_line_access(AccessKind kind, AddressRange range, uint64_t& mask) {
  mask = ~(kAllBits << range.size()) << (range.begin % kLineSize);
  return {
      range.begin / kPageSize, kind, {uint64_t{1} << (range.begin % kPageSize / kLineSize), &mask}};
}

// Appends an access of one page, joining whole pages into runs.
inline void append_access(std::vector<PageAccess>& accesses, const PageAccess& access) {
  if (!accesses.empty() && accesses.back().kind == access.kind && access.bytes.is_whole_page() &&
      accesses.back().bytes.is_whole_page() && accesses.back().get_pages().end == access.page) {
    ++accesses.back().page_count;
  } else if (access.bytes.lines != 0) {
    accesses.push_back(access);
  }
}

}  // namespace heddle::runtime
