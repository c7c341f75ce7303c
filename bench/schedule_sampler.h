// Draws schedules uniformly from a tree that is too large to list.
#pragma once

#include <string>
#include <vector>

#include "search/explorer/executor.h"
#include "search/schedule/tree.h"

namespace heddle {

struct SampledSchedule {
  Prefix prefix;
  uint32_t preemption_count = 0;
  size_t first_preemption_index = 0;  // In `prefix`; its size if there is none.
};

struct TreeSample {
  double estimated_schedule_count = 0;
  uint64_t thread_count = 1;               // The most that are enabled at one step of the root.
  std::vector<SampledSchedule> schedules;  // In about key order.
};

// The schedules depend only on the tree, `sample_count` and `seed`.
TreeSample sample_tree(Executor& executor, const TreeLimits& limits, size_t sample_count,
                       uint64_t seed);

// A text form, with which another build can run the same schedules although its tree differs.
std::string format_tree_sample(const TreeSample& sample);
// Throws if `text` is not a result of format_tree_sample. `file_name` is for that error.
TreeSample parse_tree_sample(const std::string& text, const std::string& file_name);

}  // namespace heddle
