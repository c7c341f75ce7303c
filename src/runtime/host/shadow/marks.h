// During a segment, each accessed guest byte collects marks in its shadow byte, each accessed line
// gets a flag, and each accessed page enters a list. When the segment ends, collector.h
// turns them into sets and clears them. No clock is read per access: clocks change only between
// segments.
//
// A long range leaves the shadow of its inner lines untouched, and sets one byte of marks per
// line instead. These line marks apply to all bytes of the line, and precede any mark in its
// shadow.
#pragma once

#include <cstdint>

#include "runtime/host/support/system.h"

namespace heddle::runtime {

enum Mark : uint8_t {
  // What the machine code does. Only translated code sets these completely.
  kTouched = 0x01,
  kInput = 0x02,  // Read before any write: set together with kTouched, by a read.
  kWritten = 0x10,

  // What the instrumentation and the allocator report.
  kCheckedRead = HEDDLE_MARK_CHECKED_READ,
  kCheckedWrite = HEDDLE_MARK_CHECKED_WRITE,
  kFreed = 0x40,
  kAllocated = 0x80,

  // In native code with race rules, a callback returns early only if the bytes have this mark too.
  kNeedsNoReport = 0x08,
  // In translated code, the bytes are in no thread area, and so in no returned frame.
  kOutsideStacks = 0x08,
};

// The flag of a line is this or 0. It is apart from the line marks, so that setting it needs no
// load.
inline constexpr uint8_t kHasShadowMarks = HEDDLE_LINE_HAS_SHADOW_MARKS;

struct ContentHash;
struct PageContent;

struct TouchedPage {
  uint64_t page;
  PageContent* saved_bytes;  // For the use of `prepare_page`.
};

struct PageTracker {
  struct PageStatus {
    uint32_t list_number;         // 0, or 1 + the page's index in `touched_pages`.
    bool has_use_after_free;      // Of a returned frame, or of a block that is allocated again.
    bool is_watched;              // Accesses go to the RaceReporter as well.
    bool has_line_marks;          // May be true needlessly.
    uint8_t previous_line_count;  // Of the lines with shadow marks in its previous segment.
  };

  PageTable<PageStatus> statuses;
  TouchedPage* touched_pages = reinterpret_cast<TouchedPage*>(reserve_host_memory(4 * kGibibyte));
  uint64_t touched_page_count = 0;
  // Runs before the segment's first read of a page, and before its first write. Must not use vector
  // registers.
  void (*prepare_page)(TouchedPage&, bool is_write) = nullptr;
  // Returns hash_content of a page, or null unless that is known and the page is readable.
  const ContentHash* (*find_page_hash)(uint64_t page) = nullptr;
};

extern PageTracker* page_tracker;

// What a segment may do to a page without a call of heddle_touch_page.
enum PageFlag : uint8_t { kUntouchedPage, kReadablePage, kWritablePage };

inline uint8_t& get_page_flag(uint64_t page) { return *to_pointer(page); }
inline uint8_t* get_line_flags(uint64_t address) { return to_pointer(address / kLineSize); }
inline uint8_t* get_line_marks(uint64_t address) {
  return get_line_flags(address) - kLineMarksDistance;
}
inline uint8_t* get_shadow(uint64_t address) { return to_pointer(address - kShadowDistance); }
inline bool has_line_marks(uint64_t page) { return page_tracker->statuses[page].has_line_marks; }
// For the marks other than kInput.
inline uint8_t get_marks(uint64_t address) {
  return (has_line_marks(address / kPageSize) ? *get_line_marks(address) : 0) |
         (*get_line_flags(address) != 0 ? *get_shadow(address) : 0);
}

// Lists `page` for marks without kTouched, and leaves its bytes and its flag as they are.
[[gnu::always_inline]] inline TouchedPage& list_page(uint64_t page) {
  PageTracker& tracker = *page_tracker;
  uint32_t& number = tracker.statuses[page].list_number;
  if (number == 0) {
    tracker.touched_pages[tracker.touched_page_count++] = {page, nullptr};
    number = tracker.touched_page_count;
  }
  return tracker.touched_pages[number - 1];
}

// Lists and prepares `page`. Before a write with the mark kWritten, add kPageWriteFlag to `page`.
extern "C" void heddle_touch_page(uint64_t page);
inline constexpr uint64_t kPageWriteFlag = uint64_t{1} << 56;

}  // namespace heddle::runtime
