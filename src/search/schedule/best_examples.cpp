#include "search/schedule/best_examples.h"

namespace heddle {

bool BestExamples::is_best_example(Outcome kind, const std::string& location,
                                   uint32_t preemption_count, const Prefix& prefix) const {
  const auto rank = std::tie(preemption_count, prefix);
  const auto best = ranks_by_bug_.find(std::tie(kind, location));
  if (best != ranks_by_bug_.end()) return rank <= best->second;
  return bugs_by_rank_.size() < kMaxDescribedBugCount || rank <= bugs_by_rank_.rbegin()->first;
}

void BestExamples::add_example(Outcome kind, const std::string& location, uint32_t preemption_count,
                               const Prefix& prefix) {
  if (!is_best_example(kind, location, preemption_count, prefix)) return;
  const BugKey bug{kind, location};
  Rank& rank = ranks_by_bug_[bug];
  bugs_by_rank_.erase({rank, bug});
  rank = {preemption_count, prefix};
  bugs_by_rank_.emplace(rank, bug);
  if (bugs_by_rank_.size() <= kMaxDescribedBugCount) return;
  ranks_by_bug_.erase(bugs_by_rank_.extract(std::prev(bugs_by_rank_.end())).value().second);
}

void BestExamples::erase_examples(const KeyRange& range) {
  const auto is_in_range = [&](const Rank& rank) { return range.contains(std::get<Prefix>(rank)); };
  std::erase_if(ranks_by_bug_, [&](const auto& entry) { return is_in_range(entry.second); });
  std::erase_if(bugs_by_rank_, [&](const auto& entry) { return is_in_range(entry.first); });
}

}  // namespace heddle
