#include "storage/verifier/audit_result.h"

#include <algorithm>

namespace heddle {
namespace {

void add_shortest_prefixes(AuditResult& result, size_t length, uint64_t prefix_count) {
  if (length < result.lowest_unexplored_length) {
    result.lowest_unexplored_length = length;
    result.shortest_unexplored_count = 0;
  }
  if (length == result.lowest_unexplored_length) result.shortest_unexplored_count += prefix_count;
}

}  // namespace

void AuditResult::add_unexplored_prefixes(size_t length, uint32_t preemption_count,
                                          uint64_t prefix_count) {
  if (prefix_count == 0) return;
  counts.unexplored_prefix_count += prefix_count;
  lowest_unexplored_preemption_count =
      std::min(lowest_unexplored_preemption_count, preemption_count);
  add_shortest_prefixes(*this, length, prefix_count);
}

void AuditResult::merge_result(const AuditResult& other) {
  counts.schedule_count += other.counts.schedule_count;
  const std::vector<uint64_t>& other_counts = other.counts.schedule_counts_by_preemptions;
  counts.schedule_counts_by_preemptions.resize(other_counts.size());
  std::ranges::transform(counts.schedule_counts_by_preemptions, other_counts,
                         counts.schedule_counts_by_preemptions.begin(), std::plus());
  tally.merge_tally(other.tally);

  counts.unexplored_prefix_count += other.counts.unexplored_prefix_count;
  lowest_unexplored_preemption_count =
      std::min(lowest_unexplored_preemption_count, other.lowest_unexplored_preemption_count);
  add_shortest_prefixes(*this, other.lowest_unexplored_length, other.shortest_unexplored_count);
  for (const auto& [cause, other_group] : other.blocked_groups) {
    const auto [entry, is_new] = blocked_groups.try_emplace(cause, other_group);
    if (is_new) continue;
    entry->second.prefix_count += other_group.prefix_count;
    entry->second.first_prefix = std::min(entry->second.first_prefix, other_group.first_prefix);
  }

  if (other.first_conflict && (!first_conflict || other.first_conflict->second.range.begin <
                                                      first_conflict->second.range.begin)) {
    first_conflict = other.first_conflict;
  }
  counts.divergence_count += other.counts.divergence_count;
  std::ranges::copy(other.diverged_prefixes, std::back_inserter(diverged_prefixes));
  std::ranges::copy(other.counts.divergences, std::back_inserter(counts.divergences));
  std::ranges::sort(counts.divergences, {}, &DivergedPrefix::prefix);
  counts.divergences.resize(std::min(counts.divergences.size(), kMaxListedDivergences));
}

void AuditResult::derive_counts(const TreeLimits& limits) {
  counts.is_complete = counts.unexplored_prefix_count == 0;
  if (lowest_unexplored_preemption_count > 0) {
    counts.completed_bound = std::min(lowest_unexplored_preemption_count - 1, limits.bound);
  }
  if (!counts.is_complete && lowest_unexplored_length > 0) {
    counts.completed_switches = lowest_unexplored_length - 1;
    counts.next_length_unexplored_count = shortest_unexplored_count;
  }
  for (const auto& [cause, group] : blocked_groups) counts.blocked_groups.push_back(group);
}

}  // namespace heddle
