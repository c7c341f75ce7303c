// The steps of recent schedules, for checking that a replay repeats what it shares with them.
#pragma once

#include <list>
#include <map>
#include <optional>
#include <vector>

#include "runtime_api/messages.h"

namespace heddle {

struct StepMismatch {
  uint32_t index = 0;
  std::optional<runtime_api::Step> expected;  // Unset if the earlier schedule had ended.
};

class StepHistory {
 public:
  explicit StepHistory(size_t max_bytes = size_t{32} << 20) : max_bytes_(max_bytes) {}

  // Compares `steps` with an earlier run of `prefix`, else with the nearest ancestor in the history
  // up to the forced switch that leaves it.
  std::optional<StepMismatch> find_mismatch(const Prefix& prefix,
                                            const std::vector<runtime_api::Step>& steps);

  // Evicts the least recently used schedules of the depth that takes the most memory, so a large
  // subtree cannot evict the siblings of its root before their children run.
  void add_steps(const Prefix& prefix, std::vector<runtime_api::Step> steps);

 private:
  struct Entry {
    std::vector<runtime_api::Step> steps;
    std::list<Prefix>::iterator use_position;
  };

  struct Level {
    size_t used_bytes = 0;
    std::list<Prefix> use_order;  // Least recent first.
  };

  void evict_entry();

  size_t max_bytes_;
  size_t used_bytes_ = 0;
  std::map<Prefix, Entry> entries_;
  std::map<size_t, Level> levels_by_depth_;
};

// Describes `mismatch` between an earlier run and `steps`. `location` may be empty.
Divergence describe_mismatch(const StepMismatch& mismatch,
                             const std::vector<runtime_api::Step>& steps,
                             const std::string& location);

// Describes two different records of one prefix.
Divergence describe_mismatch(const Record& expected, const Record& actual);

}  // namespace heddle
