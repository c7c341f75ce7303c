#include "runtime/host/machine/tape/tape_comparison.h"

namespace heddle::runtime {
namespace {

void remove_common_suffix(TapeSpan& left, TapeSpan& right) {
  const auto count =
      std::mismatch(left.rbegin(), left.rend(), right.rbegin(), right.rend()).first - left.rbegin();
  left = left.first(left.size() - count);
  right = right.first(right.size() - count);
}

}  // namespace

size_t count_common_prefix(TapeSpan left, TapeSpan right) {
  constexpr size_t kEventsPerLine = kLineSize / sizeof(TapeEvent);
  const size_t size = std::min(left.size(), right.size());
  const auto get_bytes = [](const TapeEvent& event) {
    return reinterpret_cast<const uint8_t*>(&event);
  };
  size_t count = 0;
  while (count + kEventsPerLine <= size &&
         has_equal_bytes(get_bytes(left[count]), get_bytes(right[count]), kAllBits)) {
    count += kEventsPerLine;
  }
  while (count < size && left[count] == right[count]) ++count;
  return count;
}

bool TapeComparison::find_gaps(TapeSpan own_events, TapeSpan other_events,
                               uint64_t max_event_count) {
  gaps_.clear();
  gap_event_count_ = 0;
  if (std::max(own_events.size(), other_events.size()) >
      std::min(own_events.size(), other_events.size()) + max_event_count) {
    return false;
  }
  const auto remove_prefixes = [&](size_t own_count, size_t other_count) {
    own_events = own_events.subspan(own_count);
    other_events = other_events.subspan(other_count);
  };
  size_t common_count = count_common_prefix(own_events, other_events);
  remove_prefixes(common_count, common_count);
  remove_common_suffix(own_events, other_events);
  while (!own_events.empty() || !other_events.empty()) {
    Gap gap = find_first_gap(own_events, other_events, max_event_count - gap_event_count_);
    remove_common_suffix(gap.own_events, gap.other_events);
    gap_event_count_ += gap.own_events.size() + gap.other_events.size();
    if (gap_event_count_ > max_event_count) {
      gap_event_count_ = max_event_count;
      return false;
    }
    gaps_.push_back(gap);
    remove_prefixes(gap.own_events.size(), gap.other_events.size());
    common_count = count_common_prefix(own_events, other_events);
    remove_prefixes(common_count, common_count);
  }
  return true;
}

TapeComparison::Gap TapeComparison::find_first_gap(TapeSpan own_events, TapeSpan other_events,
                                                   uint64_t max_distance) {
  const std::array sides{own_events, other_events};
  const uint64_t end = std::min(std::max(own_events.size(), other_events.size()), max_distance);
  for (uint64_t index = 0; index < end; ++index) {
    for (const size_t side : {0, 1}) {
      if (index >= sides[side].size()) continue;
      const TapeEvent& event = sides[side][index];
      if (event.get_kind() != TapeEvent::kSegment) continue;
      std::array<uint32_t, 2>& indexes =
          indexes_[AddressHash()(event.get_argument()) % indexes_.size()];
      const TapeSpan opposite = sides[1 - side];
      if (indexes[side] >= index || !(sides[side][indexes[side]] == event)) indexes[side] = index;
      if (const uint64_t found = indexes[1 - side];
          found <= index && found < opposite.size() && opposite[found] == event) {
        return {own_events.first(indexes[0]), other_events.first(indexes[1])};
      }
    }
  }
  return {own_events, other_events};
}

}  // namespace heddle::runtime
