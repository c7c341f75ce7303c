#pragma once

#include <deque>

#include "runtime/host/support/undo_log.h"
#include "search/schedule/choice.h"

namespace heddle::runtime {

// Some deviations are offered only at the first eligible call of each thread and call stack, so
// that loops do not multiply them. This class records where they have been offered.
class FirstCalls {
 public:
  // The rule applies to this kind and the higher ones that are no faults.
  static constexpr ChoiceKind kFirstKind = ChoiceKind::kShortTransfer;

  explicit FirstCalls(UndoLog& undo_log) : undo_log_(undo_log) {}

  // Returns false if the schedule has recorded the same arguments before. `stack_group` is from
  // StackTable::get_group.
  bool record_call(ThreadId thread, uint32_t stack_group, ChoiceKind kind) {
    const size_t index = stack_group * kKindCount + get_kind_index(kind);
    if (index >= callers_.size()) callers_.resize(index + 1);
    if (callers_[index].contains(thread)) return false;
    undo_log_.insert_thread(callers_[index], thread);
    return true;
  }

 private:
  static constexpr size_t kFaultKindCount =
      static_cast<size_t>(kLastFaultKind) - static_cast<size_t>(kFirstFaultKind) + 1;
  static constexpr size_t kKindCount =
      kChoiceKindNames.size() - static_cast<size_t>(kFirstKind) - kFaultKindCount;

  static constexpr size_t get_kind_index(ChoiceKind kind) {
    return static_cast<size_t>(kind) - static_cast<size_t>(kFirstKind) -
           (kind > kLastFaultKind ? kFaultKindCount : 0);
  }

  UndoLog& undo_log_;
  std::deque<ThreadSet> callers_;  // The undo log needs elements that never move.
};

}  // namespace heddle::runtime
