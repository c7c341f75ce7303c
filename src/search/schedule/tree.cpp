#include "search/schedule/tree.h"

#include <algorithm>

namespace heddle {

ChildCursor::ChildCursor(std::span<const SwitchPointSpan> spans, ChildFilter filter)
    : spans_(filter.empty() ? spans.first(0) : spans), filter_(filter) {
  enter_span();
}

void ChildCursor::enter_span() {
  while (is_valid() && !filter_.accepts_span(spans_.back())) {
    spans_ = spans_.first(spans_.size() - 1);
  }
  if (!is_valid()) return;
  const SwitchPointSpan& span = spans_.back();
  current_ = {span.first_step + span.step_count - 1, span.alternatives.find_first()};
}

void ChildCursor::leave_span() {
  spans_ = spans_.first(spans_.size() - 1);
  enter_span();
}

void ChildCursor::leave_step() {
  if (current_.step == spans_.back().first_step) return leave_span();
  current_ = {current_.step - 1, spans_.back().alternatives.find_first()};
}

void ChildCursor::advance_cursor() {
  current_.thread = spans_.back().alternatives.find_first(current_.thread + 1);
  if (current_.thread == ThreadSet::kEnd) leave_step();
}

uint64_t ChildCursor::seek_switch(ForcedSwitch target) {
  uint64_t skipped_count = 0;
  while (is_valid() && current_ < target) {
    const SwitchPointSpan& span = spans_.back();
    if (current_.step > target.step && current_.thread == span.alternatives.find_first()) {
      const uint32_t lowest_step = std::max(span.first_step, target.step + 1);
      skipped_count += uint64_t{current_.step - lowest_step + 1} * span.alternatives.size();
      current_.step = lowest_step;
      leave_step();
    } else {
      ++skipped_count;
      advance_cursor();
    }
  }
  return skipped_count;
}

}  // namespace heddle
