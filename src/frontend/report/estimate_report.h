// The output of `heddle estimate`.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "search/explorer/estimator.h"

namespace heddle {

struct ProgramEstimate {
  std::string name;
  TreeLimits limits;
  TreeEstimate tree;
  // With kReducedCpuCount, if the tree is large and its root has read a higher CPU count.
  std::optional<TreeEstimate> reduced_tree;
};

struct OmittedProgram {
  std::string name;
  std::string cause;
};

struct SuiteEstimate {
  std::vector<ProgramEstimate> programs;
  std::vector<OmittedProgram> omitted_programs;  // Those that cannot run. No total includes them.
  uint32_t core_count = 0;
  int64_t available_time_ms = 0;

  double get_core_seconds() const {
    double total = 0;
    for (const auto& program : programs) total += program.tree.get_core_seconds(program.limits);
    return total;
  }
};

std::string format_estimate_text(const SuiteEstimate& suite);
std::string format_estimate_json(const SuiteEstimate& suite);

}  // namespace heddle
