// Turns the marks of a finished segment into sets, and clears them.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "runtime/host/shadow/access_set.h"
#include "runtime/host/shadow/range_marks.h"

namespace heddle::runtime {

// What the machine code did to one touched page.
struct PageEffect {
  TouchedPage touched;
  ByteSet input;
  ByteSet written;
};

// The results stay valid until the next call of collect_marks.
class AccessCollector {
 public:
  // Writes to `own_stack` do not count for has_shared_write.
  void collect_marks(AddressRange own_stack);
  // Keeps the masks of the current results valid permanently.
  void retain_masks() { masks_begin_ = masks_end_; }

  std::span<const PageAccess> get_accesses() const { return accesses_; }
  std::span<const PageEffect> get_effects() const { return effects_; }
  bool has_shared_write() const { return has_shared_write_; }

 private:
  // The marks of one page.
  struct PageMarks {
    Line line_marks;
    std::array<Line, kLinesPerPage> lines;  // Those of the flagged lines, lowest first.
    uint64_t flagged_lines;
    uint8_t all_marks;     // Of any byte.
    uint8_t common_marks;  // Of every byte of the flagged lines.
  };

  // The bytes that have any of `marks`, and none of `excluded_marks`.
  struct MarkFilter {
    uint8_t marks;
    uint8_t excluded_marks = 0;

    uint64_t select_bytes(const Line& line) const;
  };

  static void take_page_marks(uint64_t page, PageMarks& marks);
  static bool has_checked_freed_byte(const PageMarks& marks);
  void add_page(const TouchedPage& touched, const PageMarks& marks);
  ByteSet store_bytes(const PageMarks& marks, MarkFilter filter);

  std::array<std::vector<PageAccess>, 4> accesses_by_kind_;
  std::vector<PageAccess> accesses_;
  std::vector<PageEffect> effects_;
  uint64_t* masks_begin_ = reinterpret_cast<uint64_t*>(reserve_host_memory(64 * kGibibyte));
  uint64_t* masks_end_ = masks_begin_;
  bool has_shared_write_ = false;
};

}  // namespace heddle::runtime
