// Decides whether another order of an executed schedule's steps swaps two conflicting steps: steps
// that touch a common byte, which at least one of them writes. Unlike the race filter, it sees
// every byte that machine code or the host touches.
//
// The two orders differ in windows: the shortest runs of steps that occupy the same indexes in
// both. Only the accesses of swapped steps are read, and only those of one side are stored.
#pragma once

#include "runtime/host/machine/prediction/step_log.h"

namespace heddle::runtime {

// Some bytes of one page, or an image, that a segment reads or writes.
struct AccessedPart {
  uint64_t number : 62;  // Of the page, or of the image's region.
  uint64_t is_image : 1;
  uint64_t is_write : 1;
  uint64_t members;  // The lines of the page, or the pages of the image.
  union {
    const uint64_t* masks;     // As in ByteSet.
    const RegionImage* image;  // After the eviction of the segment, its pages count as whole ones.
  };
};

// Sets outline.accessed_parts unless it is set. The outline must have an entry.
void list_accessed_parts(const SegmentOutline& outline, Arena& arena);

class ConflictFinder {
 public:
  // `outline_arena` must outlive the outlines.
  explicit ConflictFinder(Arena& outline_arena) : outline_arena_(outline_arena) {}

  // `last_part` ends the executed schedule. get_new_index(ThreadStep) must be a permutation of its
  // step indexes. The result is also true if a swapped segment has neither an entry nor listed
  // accesses, or if the comparison would cost more than executing the window.
  bool may_swap_conflict(const StepLog::Part& last_part, auto get_new_index) {
    window_.clear();
    uint32_t index = last_part.first_step_index + last_part.step_count;
    uint32_t min_new_index = index;
    for (const StepLog::Part* part = &last_part; part != nullptr; part = part->previous) {
      while (index > part->first_step_index) {
        const StepLog::Step* step = &part->steps[--index - part->first_step_index];
        const uint32_t new_index = get_new_index(step->id);
        if (new_index == index && window_.empty()) continue;
        window_.push_back({part->get_accesses(step), new_index});
        min_new_index = std::min(min_new_index, new_index);
        if (min_new_index != index) continue;
        if (check_window()) return true;
        window_.clear();
      }
    }
    return false;
  }

 private:
  // Two steps of the window are swapped if the first one has the lower rank.
  struct WindowStep {
    std::span<const LoggedAccess> accesses;
    uint32_t rank;
    bool is_swapped_with_earlier;
    bool is_swapped_with_later;
  };

  struct StoredAccess {
    ByteSet bytes;
    uint32_t rank;
    uint32_t min_rank;  // Of this access and the older ones.
    const StoredAccess* older;
  };

  struct AccessList {
    uint64_t lines;
    const StoredAccess* newest;
  };

  // Both arrays are indexed by whether the accesses are writes.
  struct RegionState {
    uint64_t window_number;
    std::array<uint64_t, 2> pages;  // Those with a valid list.
    std::array<std::array<AccessList, kPagesPerRegion>, 2> lists;
  };

  // Returns the result of may_swap_conflict for window_.
  bool check_window();
  // Returns by how many the steps that are swapped with a later one exceed the other kind.
  int64_t mark_swapped_steps();
  // Calls visit(region, pages, is_write, get_bytes), where get_bytes(page) returns a ByteSet.
  void for_each_region_access(const LoggedAccess& access, auto visit);
  void for_each_region_access(AddressRange range, bool is_write, auto visit);
  void for_each_region_access(const SegmentOutline& outline, auto visit);
  void for_each_return_address(std::span<const uint64_t> stack_pointers, auto visit);
  void store_accesses(const WindowStep& step);
  void compare_accesses(const WindowStep& step);
  void compare_bytes(const AccessList& list, const ByteSet& bytes, uint32_t rank);

  Arena& outline_arena_;
  std::vector<WindowStep> window_;
  uint64_t window_number_ = 0;
  // The comparisons and stored accesses that the window may still use. Negative after a conflict.
  int64_t budget_ = 0;
  RegionTable<RegionState> regions_;
  Arena arena_;
};

}  // namespace heddle::runtime
