#include "search/schedule/tree.h"

#include <algorithm>

namespace heddle {

bool SpanOrderChecker::add_span(const SwitchPointSpan& span) {
  constexpr uint64_t kKindCount = kChoiceKindNames.size();
  const auto kind = static_cast<uint64_t>(span.kind);
  if (kind >= kKindCount || span.step_count == 0 || span.alternatives.empty()) return false;
  if (span.kind != ChoiceKind::kThread && (span.step_count != 1 || !span.is_preemption))
    return false;
  const PrefixEntry first_child{span.first_step, span.get_first_choice()};
  if (!prefix_.empty() && !first_child.can_follow(prefix_.back())) return false;
  const uint64_t position = (uint64_t{span.first_step} + 1) * kKindCount - kind;
  if (position <= last_position_) return false;
  last_position_ = position + (span.step_count - 1) * kKindCount;
  return true;
}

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
  current_ = {span.first_step + span.step_count - 1, span.get_first_choice()};
}

void ChildCursor::leave_span() {
  spans_ = spans_.first(spans_.size() - 1);
  enter_span();
}

void ChildCursor::leave_step() {
  if (current_.step == spans_.back().first_step) return leave_span();
  current_ = {current_.step - 1, spans_.back().get_first_choice()};
}

void ChildCursor::advance_cursor() {
  const SwitchPointSpan& span = spans_.back();
  const uint32_t index = span.alternatives.find_first(current_.choice.get_index() + 1);
  if (index == ThreadSet::kEnd) return leave_step();
  current_.choice = Choice(span.kind, index);
}

uint64_t ChildCursor::seek_switch(PrefixEntry target) {
  uint64_t skipped_count = 0;
  while (is_valid() && current_ < target) {
    const SwitchPointSpan& span = spans_.back();
    if (current_.step > target.step && current_.choice == span.get_first_choice()) {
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
