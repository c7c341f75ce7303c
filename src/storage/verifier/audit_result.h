#pragma once

#include <map>
#include <vector>

#include "search/chunk/tally.h"
#include "search/schedule/pass.h"
#include "search/schedule/tree.h"
#include "storage/verifier/program_result.h"
#include "storage/verifier/record_conflict.h"

namespace heddle {

// The audit of a set of keys of one program.
struct AuditResult {
  void add_unexplored_prefixes(size_t length, uint32_t preemption_count, uint64_t prefix_count);
  // `other` is of a disjoint set of keys. The order of merges does not matter.
  void merge_result(const AuditResult& other);
  // Sets the fields of `counts` that need the whole key space. Call it once, last.
  void derive_counts(const TreeLimits& limits);

  ProgramResult counts;  // Without the fields that ProgramCoverage::make_result sets.
  Tally tally;
  std::vector<Prefix> diverged_prefixes;  // All of them; `counts` lists only the first.
  // The first prefix with two different explored records, and a pass that visits it.
  std::optional<std::pair<PassId, RecordConflict>> first_conflict;
  std::map<std::string, BlockedGroup> blocked_groups;  // By cause.
  uint32_t lowest_unexplored_preemption_count = UINT32_MAX;
  size_t lowest_unexplored_length = SIZE_MAX;
  uint64_t shortest_unexplored_count = 0;
  // Of one segment: `is_finished`, as in RunVerifier::mark_finished, matters only if an explored
  // record has a blocked copy.
  bool is_finished = false;
  bool has_blocked_ancestor = false;
};

}  // namespace heddle
