#include "cluster/coordinator/subtree_selector.h"

#include <algorithm>
#include <utility>

namespace heddle {
namespace {

// A chain of this length repays its cold start, so longer lookaheads count as equal.
constexpr uint32_t kMaxLookahead = 128;
// Any keys that no chain approaches come before a shorter part of a lookahead.
constexpr uint32_t kMinPreferredLength = 8;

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

SubtreeSelector::SubtreeSelector(const std::vector<Prefix>& partition_keys,
                                 const PassSnapshot& pass, RangeSet free_keys)
    : partition_keys_(partition_keys), free_keys_(std::move(free_keys)) {
  for (const LeaseHandle& handle : pass.running_leases) {
    if (!has_entered_subtree(*handle.lease)) continue;
    add_head(handle.lease->cursor.front());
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
    start_steps_.emplace(std::pair(step & -step, step), std::move(free));
  }
}

void SubtreeSelector::add_head(const PrefixEntry& entry) {
  if (!entry.choice.is_deviation()) lookaheads_[{entry.choice.get_index(), entry.step}].reset();
}

void SubtreeSelector::measure_lookaheads() {
  for (auto& [head, length] : lookaheads_) {
    if (length) continue;
    const auto [thread, step] = head;
    length = 0;
    while (*length < std::min(step, kMaxLookahead) && is_free({{step - *length - 1, thread}})) {
      ++*length;
    }
  }
}

bool SubtreeSelector::is_in_lookahead(const PrefixEntry& entry) const {
  if (entry.choice.is_deviation()) return false;
  const auto next = lookaheads_.upper_bound({entry.choice.get_index(), entry.step});
  if (next == lookaheads_.end()) return false;
  const auto [thread, step] = next->first;
  return thread == entry.choice.get_index() && step - entry.step <= next->second;
}

std::optional<KeyRange> SubtreeSelector::find_unapproached_keys(uint32_t step) const {
  RangeSet keys;
  for (const KeyRange& range : free_keys_.get_ranges(get_step_range(step))) keys.insert(range);
  for (uint32_t thread = 0; thread <= max_thread_; ++thread) {
    if (is_in_lookahead({step, thread})) keys.erase(get_subtree_range({{step, thread}}));
  }
  return keys.empty() ? std::nullopt : std::optional(keys.get_ranges().front());
}

std::optional<KeyRange> SubtreeSelector::take_aligned_start(uint32_t min_alignment,
                                                            bool has_further_slots) {
  if (!std::exchange(has_start_steps_, true)) add_start_steps({});
  while (!start_steps_.empty() && start_steps_.begin()->first.first >= min_alignment) {
    const uint32_t step = start_steps_.begin()->first.second;
    std::optional<KeyRange> range = find_unapproached_keys(step);
    if (!range) {
      const KeyRange free = start_steps_.extract(start_steps_.begin()).mapped();
      add_start_steps({free.begin, get_step_range(step).begin});
      add_start_steps({get_step_range(step).end, free.end});
      continue;
    }
    const PrefixEntry first = range->begin.front();
    if (has_further_slots && !first.choice.is_deviation() &&
        first.choice.get_index() < max_thread_) {
      range->end = std::min(range->end, get_subtree_end_key({first}));
    }
    return take_keys(*range);
  }
  return std::nullopt;
}

// Each start is cold, so a new chain should be long, and should not end another one soon. It gets
// the far half of the longest lookahead, unless a start at a multiple of a higher power of two
// promises more. Those starts spread the first chains, and find the threads that have none.
std::optional<KeyRange> SubtreeSelector::take_chain_start(bool has_further_slots) {
  // No running chain will reach the keys before max_step_.
  if (auto range = take_keys({{}, get_step_range(max_step_).begin})) return range;
  measure_lookaheads();
  const auto longest =
      std::ranges::max_element(lookaheads_, {}, [](const auto& entry) { return entry.second; });
  const uint32_t length = longest != lookaheads_.end() ? (*longest->second + 1) / 2 : 0;
  const uint32_t min_alignment = length < kMinPreferredLength ? 0 : length + 1;
  if (auto range = take_aligned_start(min_alignment, has_further_slots)) return range;
  if (length == 0) return std::nullopt;
  const auto [thread, step] = longest->first;
  const PrefixEntry start{step - (*longest->second -= length) - 1, thread};
  add_head(start);
  return take_keys(get_subtree_range({start}));
}

}  // namespace heddle
