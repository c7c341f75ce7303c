// Finds the order that every schedule equivalent to the executed one must keep.
//
// Two accesses conflict if they share a byte and one of them writes it. Each pair of conflicting
// accesses is ordered by the transitive closure of program order, happens-before and the
// constraints that this class lists. Unlike the race filter, it sees every byte that machine code
// or the host touches.
//
// A page that only one thread has ever touched, in any schedule, is skipped. All other state is in
// the undo log.
#pragma once

#include "runtime/host/detect/happens_before.h"
#include "runtime/host/machine/memo/segment_entry.h"
#include "runtime/host/support/undo_list.h"

namespace heddle::runtime {

// Names a step independently of the interleaving.
struct ThreadStep {
  ThreadId thread;
  uint32_t number;  // From 1, among the thread's steps since the snapshot.
};

struct OrderConstraint {
  ThreadStep earlier;
  ThreadStep later;
};

class ConflictFinder {
 public:
  struct Accessor {
    ThreadStep step;
    uint32_t time;      // Of the thread, at the start of the step.
    VectorClock clock;  // Of the thread, now or earlier.
  };

  explicit ConflictFinder(UndoLog& undo_log) : undo_log_(undo_log) {}

  // `image` must outlive the schedule.
  void add_image(const Accessor& accessor, const MemoryImage& image, bool is_write);
  void add_range(const Accessor& accessor, AddressRange range, bool is_write);
  void add_page_access(const Accessor& accessor, const PageAccess& access);

  // If this holds, a page has become shared after an access to it was skipped. The constraints
  // are then incomplete, until restart_analysis is called at position 0 of the undo log.
  bool has_skipped_shared_page() const { return has_skipped_shared_page_; }
  void restart_analysis() { has_skipped_shared_page_ = false; }

  const UndoList<OrderConstraint>& get_constraints() const { return constraints_; }

 private:
  // A later write removes its bytes from `mask`. So may a later read of the same thread.
  struct LineAccess {
    uint64_t mask;
    ThreadStep step;
    uint32_t time;
    LineAccess* next;
  };

  // The accesses of one step to an image, or to all bytes of `pages` if that is null.
  struct LargeAccess {
    const RegionImage* image;
    uint64_t pages;
    uint32_t step_number;
    uint32_t time;
    const LargeAccess* older;

    ByteSet get_bytes(uint64_t page) const {
      return image != nullptr ? image->get_bytes(page) : ByteSet{kAllBits};
    }
  };

  // The large reads or the large writes of one thread in one region.
  struct LargeHistory {
    uint64_t pages;
    ThreadId thread;
    uint32_t newest_time;
    const LargeAccess* newest;
    LargeHistory* next;
  };

  // Each array is indexed by whether the access is a write.
  struct PageState {
    std::array<uint64_t, 2> lines;
    std::array<std::array<LineAccess*, 2>, kLinesPerPage> accesses;
  };

  struct RegionState {
    // These three cover all schedules so far.
    uint64_t shared_pages;
    uint64_t owned_pages;
    std::array<uint8_t, kPagesPerRegion> owners;

    std::array<uint64_t, 2> large_pages;
    std::array<uint64_t, 2> line_pages;
    std::array<LargeHistory*, 2> histories;
    std::array<PageState*, kPagesPerRegion> pages;  // Never freed.
  };

  // Returns the members of `pages` that another thread has touched too.
  uint64_t select_shared_pages(RegionState& region, uint64_t pages, ThreadId thread);
  bool is_ordered(ThreadStep earlier, uint32_t time, const Accessor& accessor) const;
  void add_constraint(ThreadStep earlier, const Accessor& accessor);

  void add_line(const Accessor& accessor, uint64_t address, uint64_t mask, bool is_write);
  void add_shared_line(const Accessor& accessor, RegionState& region, uint64_t address,
                       uint64_t mask, bool is_write);
  // Removes the bytes of `mask` from the accesses at the start of `list` for which `is_replaced`
  // holds. Returns an access that has become unused, or null.
  LineAccess* remove_bytes(LineAccess*& list, uint64_t mask, auto is_replaced);
  void check_line(const Accessor& accessor, const std::array<LineAccess*, 2>& lists, uint64_t mask,
                  bool is_write);
  void add_large_access(const Accessor& accessor, uint64_t region_number, LargeAccess access,
                        bool is_write);
  // Adds a constraint for each thread's newest large access on `pages` for which `overlaps` holds.
  void check_large_accesses(const Accessor& accessor, const RegionState& region, uint64_t pages,
                            bool is_write, auto overlaps);
  bool are_overlapping(const LargeAccess& left, const LargeAccess& right);

  UndoLog& undo_log_;
  RegionTable<RegionState> regions_;
  ResultTable overlaps_;  // By two images.
  bool has_skipped_shared_page_ = false;
  UndoList<OrderConstraint> constraints_;
  // [later][earlier] is the last step of thread `earlier` that a constraint puts before `later`.
  using StepNumbers = std::array<uint64_t, kMaxThreadCount>;
  StepNumbers* const preceding_step_numbers_ =
      reinterpret_cast<StepNumbers*>(reserve_host_memory(kMaxThreadCount * sizeof(StepNumbers)));
};

}  // namespace heddle::runtime
