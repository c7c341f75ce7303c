// The watched bytes of stack frames that no thread may access: variables whose scope has ended, and
// the red zones of arrays. Unlike abi/scope_table.h, which the host reads between segments, the
// marks are in order with the accesses of a segment, so they also check the frame's own thread.
#pragma once

#include <array>
#include <optional>

#include "runtime/host/detect/granule_set.h"
#include "runtime/host/detect/stack_table.h"
#include "runtime/host/support/process_table.h"
#include "runtime/host/support/undo_log.h"

namespace heddle::runtime {

class FrameMarks {
 public:
  struct Mark {
    uint64_t address;
    uint32_t stack_index;  // Of the call that has set it.
    bool is_red_zone;
  };

  FrameMarks(UndoLog& undo_log, const StackTable& stacks, const ProcessTable& processes)
      : undo_log_(undo_log), stacks_(stacks), processes_(processes) {}

  static bool is_event(AccessKind kind) { return kind >= AccessKind::kScopeEnd; }
  void add_event(const WatchedAccess& event, const GranuleSet& watched);
  std::optional<Mark> find_first_mark(AddressRange range, const GranuleSet& watched);
  // Gives the new process `child` the selected one's marks of `page`.
  void copy_marks(uint64_t page, ProcessId child);
  // Returns whether a stack of the mark's thread still has the mark's frame. An exception or a
  // switch of contexts can leave a frame without removing its marks.
  bool is_in_stack(const Mark& mark, uint32_t stack_index) const;

 private:
  static constexpr uint64_t kBlockSize = 8;
  // For each byte, twice the stack index plus is_red_zone, or 0.
  using BlockMarks = std::array<uint32_t, kBlockSize>;

  UndoLog& undo_log_;
  const StackTable& stacks_;
  const ProcessTable& processes_;
  StableMap<BlockMarks> blocks_by_number_;
};

}  // namespace heddle::runtime
