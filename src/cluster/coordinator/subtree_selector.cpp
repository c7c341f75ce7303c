#include "cluster/coordinator/subtree_selector.h"

#include <algorithm>
#include <bit>

namespace heddle {
namespace {

// Until then, the cursor need not name a schedule.
bool has_entered_subtree(const Lease& lease) { return lease.cursor.size() > 1; }

// The keys of all subtrees whose first entry is at `step`.
KeyRange get_step_range(uint32_t step) {
  return {{{step, 0}}, step == 0 ? get_end_key() : Prefix{{step - 1, 0}}};
}

// Returns the step of `range` with the most trailing zero bits.
uint32_t find_most_aligned_step(const KeyRange& range) {
  uint32_t step = range.begin.front().step;
  for (uint32_t lower = step & (step - 1); lower != 0 && get_step_range(lower).begin < range.end;
       lower &= lower - 1) {
    step = lower;
  }
  return step;
}

}  // namespace

std::optional<Prefix> find_current_subtree_end(const Lease& lease) {
  if (!has_entered_subtree(lease) || lease.cursor.front().choice.is_deviation()) {
    return std::nullopt;
  }
  return get_subtree_end_key({lease.cursor.front()});
}

SubtreeSelector::SubtreeSelector(const ProgramState& program, const PassSnapshot& pass,
                                 RangeSet free_keys)
    : partition_keys_(program.get_partition_keys()), free_keys_(std::move(free_keys)) {
  for (const LeaseHandle& handle : pass.running_leases) {
    if (!has_entered_subtree(*handle.lease)) continue;
    max_step_ = std::max(max_step_, handle.lease->cursor.front().step);
    for (const PrefixEntry& entry : handle.lease->cursor) {
      if (entry.choice.is_deviation()) continue;
      max_thread_ = std::max<uint32_t>(max_thread_, entry.choice.get_index());
    }
  }
}

std::optional<KeyRange> SubtreeSelector::take_keys(const KeyRange& range) {
  std::vector<KeyRange> free_ranges = free_keys_.get_ranges(range);
  if (free_ranges.empty()) return std::nullopt;
  KeyRange& taken = free_ranges.front();
  taken.end = std::min(taken.end, *std::ranges::upper_bound(partition_keys_, taken.begin));
  free_keys_.erase(taken);
  return taken;
}

void SubtreeSelector::add_start_steps(const KeyRange& range) {
  for (KeyRange& free : free_keys_.get_ranges(range)) {
    const uint32_t step = find_most_aligned_step(free);
    start_steps_.emplace(std::pair(step == 0 ? -1 : std::countr_zero(step), step), std::move(free));
  }
}

// Chains start at the multiples of a power of two, which halves when none of those is free.
std::optional<KeyRange> SubtreeSelector::take_chain_start(bool has_further_slots) {
  // No running chain will reach the keys before max_step_.
  if (auto range = take_keys({{}, get_step_range(max_step_).begin})) return range;
  if (start_steps_.empty()) add_start_steps({});
  while (!start_steps_.empty()) {
    const auto best = start_steps_.begin();
    std::vector<KeyRange> ranges = free_keys_.get_ranges(get_step_range(best->first.second));
    if (ranges.empty()) {
      add_start_steps(start_steps_.extract(best).mapped());
      continue;
    }
    KeyRange& range = ranges.front();
    const PrefixEntry first = range.begin.front();
    if (has_further_slots && !first.choice.is_deviation() &&
        first.choice.get_index() < max_thread_) {
      range.end = get_subtree_end_key({first});
    }
    return take_keys(range);
  }
  return std::nullopt;
}

}  // namespace heddle
