// Finds a long common subsequence of two tapes. Any common subsequence gives exact results, so the
// search is greedy: after a difference, it goes on at the nearest segment that both have.
#pragma once

#include <vector>

#include "runtime/host/machine/tape/tape_event.h"

namespace heddle::runtime {

size_t count_common_prefix(TapeSpan left, TapeSpan right);

class TapeComparison {
 public:
  // The events between two common ones.
  struct Gap {
    TapeSpan own_events;
    TapeSpan other_events;
  };

  // Returns false if the gaps have more than `max_event_count` events.
  bool find_gaps(TapeSpan own_events, TapeSpan other_events, uint64_t max_event_count);
  // In the order of the tapes.
  std::span<const Gap> get_gaps() const { return gaps_; }
  uint64_t get_gap_event_count() const { return gap_event_count_; }

 private:
  // Returns the events before the nearest common segment, or all if the search finds none.
  Gap find_first_gap(TapeSpan own_events, TapeSpan other_events, uint64_t max_distance);

  std::vector<Gap> gaps_;
  uint64_t gap_event_count_ = 0;
  // By a hash of a segment, its last index on each side. Stale elements are harmless.
  std::array<std::array<uint32_t, 2>, 4096> indexes_{};
};

}  // namespace heddle::runtime
