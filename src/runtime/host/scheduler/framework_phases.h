// The rule that a test framework's own start and end offer no deviation. Otherwise its timers and
// its allocations would give a trivial case over a hundred schedules.
#pragma once

#include <optional>
#include <vector>

#include "runtime/abi/heap_block.h"
#include "runtime/host/detect/detector.h"
#include "runtime/host/model/sync_state.h"
#include "runtime/host/support/framework_code.h"

namespace heddle::runtime {

class FrameworkPhases {
 public:
  FrameworkPhases(SyncState& sync, StackReader& stacks) : sync_(sync), stacks_(stacks) {}

  static bool is_active() { return has_framework_code(); }

  // Whether the call of `thread` at `context` belongs to the start or the end.
  bool is_framework_call(ThreadId thread, const Context& context) {
    if (thread != 0 || !has_framework_code()) return false;
    const uint32_t index = stacks_.find_stack_index(thread, context);
    if (index >= results_by_stack_.size()) results_by_stack_.resize(index + 1);
    std::optional<bool>& result = results_by_stack_[index];
    if (!result) result = is_framework_stack(stacks_.get_table().get_stack(index));
    return *result;
  }

  // Returns the part of a segment's heap activity that may lead to an offer. An allocation is no
  // call of the host, so a whole segment is the framework's if it runs from one such call to the
  // next while no other thread exists. Nor does the reuse of a block that it has freed count.
  // Requires is_active.
  HeapActivity filter_heap_activity(ThreadId thread, const SegmentResult& segment) {
    State next = state_;
    next.is_in_case = sync_.unfinished_threads.size() != 1 ||
                      segment.request.header.service >= Service::kAssertion ||
                      !is_framework_call(thread, segment.context);
    const bool is_counted = state_.is_in_case || next.is_in_case;
    HeapActivity activity = segment.heap_activity;
    if (is_counted) next.case_freed_classes |= activity.freed_classes;
    if (next != state_) sync_.undo_log.modify(state_) = next;
    activity.reused_classes &= next.case_freed_classes;
    return is_counted ? activity : HeapActivity();
  }

 private:
  struct State {
    uint64_t case_freed_classes;  // As HeapActivity::freed_classes, of all counted segments.
    bool is_in_case;              // At the end of the last segment.

    bool operator==(const State&) const = default;
  };

  SyncState& sync_;
  StackReader& stacks_;
  State state_{};
  std::vector<std::optional<bool>> results_by_stack_;
};

}  // namespace heddle::runtime
