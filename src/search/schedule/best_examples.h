// The best example of each bug, for the kMaxDescribedBugCount bugs whose examples are best.
//
// Only those bugs have an output in a report, and each output costs a replay. Some of the schedules
// can only give a worse limit than all of them, so an executor that applies this rule to its own
// schedules supplies every output that the verifier selects by it.
#pragma once

#include <map>
#include <set>
#include <tuple>

#include "search/schedule/key_range.h"
#include "search/schedule/record.h"

namespace heddle {

inline constexpr size_t kMaxDescribedBugCount = 500;

class BestExamples {
 public:
  // Whether the schedule is the best known example of the bug, and at least as good as the worst
  // example that is kept. A better one has fewer preemptions, or as many and a lower key.
  bool is_best_example(Outcome kind, const std::string& location, uint32_t preemption_count,
                       const Prefix& prefix) const;
  // Ignores a schedule that is not the best example.
  void add_example(Outcome kind, const std::string& location, uint32_t preemption_count,
                   const Prefix& prefix);
  void erase_examples(const KeyRange& range);

 private:
  using BugKey = std::tuple<Outcome, std::string>;
  using Rank = std::tuple<uint32_t, Prefix>;

  std::map<BugKey, Rank, std::less<>> ranks_by_bug_;
  std::set<std::pair<Rank, BugKey>> bugs_by_rank_;
};

}  // namespace heddle
