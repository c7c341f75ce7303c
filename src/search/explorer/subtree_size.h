// Predicts the subtree sizes of a record's children from that record alone.
//
// The model assumes that a forced switch leaves the later switch points as they are. A child's
// descendants are then the subsets of the later switch points that fit the limits. Real programs
// deviate, so callers use the sizes as relative weights or calibrate them.
#pragma once

#include <vector>

#include "search/schedule/tree.h"

namespace heddle {

// The children at consecutive steps of one span.
struct ChildGroup {
  const SwitchPointSpan* span = nullptr;
  uint32_t first_step = 0;
  uint32_t step_count = 0;
  double subtree_size = 1;  // Of each child, itself included.

  uint64_t get_child_count() const { return uint64_t{step_count} * span->alternatives.size(); }
};

// Returns the children of `parent` within `limits`, in key order.
std::vector<ChildGroup> list_child_groups(const Record& parent, const TreeLimits& limits);

// Returns the predicted number of schedules by prefix length, then by preemption count.
std::vector<std::vector<double>> predict_level_counts(const Record& root, const TreeLimits& limits);

}  // namespace heddle
