// Keeps the outputs in a result within the size limits of its storage and transfer.
#pragma once

#include <algorithm>
#include <span>
#include <string_view>

#include "search/chunk/bug_group.h"

namespace heddle {

struct BugOutput {
  BugGroup* group;
  std::string_view text;  // May be group->output.
};

// Sets each group's output to its text. If their sizes sum to more than `max_total_bytes`, the
// longest ones keep only their ends, of one length.
inline void assign_bug_outputs(std::span<BugOutput> outputs, size_t max_total_bytes) {
  std::ranges::sort(outputs, {}, [](const BugOutput& output) { return output.text.size(); });
  size_t max_size = SIZE_MAX;
  for (size_t remaining_count = outputs.size(); const auto& [group, text] : outputs) {
    const size_t share = max_total_bytes / remaining_count--;
    if (text.size() > share) max_size = std::min(max_size, share);
    group->output = std::string(text.substr(text.size() - std::min(text.size(), max_size)));
    max_total_bytes -= group->output.size();
  }
}

}  // namespace heddle
