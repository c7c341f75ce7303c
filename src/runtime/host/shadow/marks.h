// During a segment, each accessed guest byte collects marks in its shadow byte, each accessed line
// gets a flag, and each accessed page enters a list. When the segment ends, collector.h
// turns them into sets and clears them. No clock is read per access: clocks change only between
// segments.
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

  // With race rules, a callback returns early only if the bytes have this mark too. Translated code
  // sets it with kCheckedRead, to no effect.
  kNeedsNoReport = 0x08,
};

struct PageContent;

struct TouchedPage {
  uint64_t page;
  // For the use of `prepare_page`.
  PageContent* saved_bytes;
  uint64_t prepared_size;
};

struct PageTracker {
  struct PageStatus {
    uint32_t list_number;      // 0, or 1 + the page's index in `touched_pages`.
    uint8_t whole_page_marks;  // Set on all bytes before any mark in the shadow.
    bool has_use_after_free;   // Of a returned frame, or of a block that is allocated again.
    bool is_watched;           // Accesses go to the RaceReporter as well.
  };

  PageTable<PageStatus> statuses;
  TouchedPage* touched_pages = reinterpret_cast<TouchedPage*>(reserve_host_memory(4 * kGibibyte));
  uint64_t touched_page_count = 0;
  // Runs before the segment's first read of the first `size` bytes of a page, and before its first
  // write. Must not use vector registers.
  void (*prepare_page)(TouchedPage&, uint64_t size, bool is_write) = nullptr;
};

extern PageTracker* page_tracker;

// What a segment may do to a page without a call of heddle_touch_page.
enum PageFlag : uint8_t { kUntouchedPage, kReadablePage, kWritablePage };

inline uint8_t& get_page_flag(uint64_t page) { return *to_pointer(page); }
inline uint8_t* get_line_flags(uint64_t address) { return to_pointer(address / kLineSize); }
inline uint8_t* get_shadow(uint64_t address) { return to_pointer(address - kShadowDistance); }

// Lists `page` and its successor, into which an unaligned access may extend. Before a write
// with the mark kWritten, add kPageWriteFlag to `page`.
extern "C" void heddle_touch_page(uint64_t page);
inline constexpr uint64_t kPageWriteFlag = uint64_t{1} << 56;

}  // namespace heddle::runtime
