// What the verifier has established about one program of a run.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "search/chunk/bug_group.h"
#include "search/schedule/fallback_reason.h"
#include "search/schedule/record.h"
#include "storage/verifier/run_timing.h"

namespace heddle {

struct DivergedPrefix {
  Prefix prefix;
  Divergence divergence;

  bool operator==(const DivergedPrefix&) const = default;
};

// The unexplored prefixes that are blocked for one cause.
struct BlockedGroup {
  std::string cause;
  uint64_t prefix_count = 0;
  Prefix first_prefix;

  bool operator==(const BlockedGroup&) const = default;
};

struct SuppressionCount {
  std::string rule;
  uint64_t schedule_count = 0;

  bool operator==(const SuppressionCount&) const = default;
};

// The figures that may differ between two complete runs.
struct ResultStatistics {
  uint64_t repeated_count = 0;  // Schedules stored more than once, ancestor records aside.
  uint64_t reused_count = 0;
  uint64_t ancestor_replay_count = 0;
  uint64_t cpu_time_us = 0;
  uint64_t busy_time_us = 0;
  uint64_t chunk_count = 0;
  uint64_t stored_bytes = 0;  // Of the chunks, per replica.
  FallbackCounts fallback_counts;
  uint64_t interleaved_sample_count = 0;  // The random schedules of a run that explores.
  uint64_t checked_count =
      0;  // The schedules that a check has run again. They are not repeated_count.

  bool operator==(const ResultStatistics&) const = default;
};

inline constexpr size_t kMaxListedDivergences = 100;

struct ProgramResult {
  bool is_complete = false;  // Never set for a sampling run.
  std::optional<uint32_t> completed_bound;
  // Every schedule within the bound with at most this many prefix entries is explored. Empty if the
  // root is unexplored or the program is complete.
  std::optional<uint32_t> completed_switches;
  uint64_t next_length_unexplored_count = 0;  // The unexplored prefixes with one entry more.
  uint64_t schedule_count = 0;
  std::vector<uint64_t> schedule_counts_by_preemptions;  // bound + 1 elements.
  uint64_t unexplored_prefix_count = 0;                  // Pending, diverged and blocked.
  uint64_t divergence_count = 0;
  std::vector<DivergedPrefix> divergences;     // The first kMaxListedDivergences in key order.
  std::vector<BlockedGroup> blocked_groups;    // Sorted by cause.
  std::vector<BugGroup> bugs;                  // Sorted by kind and location.
  std::vector<SuppressionCount> suppressions;  // Sorted by rule.
  bool fairness_excluded_choice = false;
  bool has_switch_points = false;  // If not, nothing ran concurrently.
  uint64_t sample_count = 0;       // PCT schedules. They are not in schedule_count.
  ResultStatistics statistics;
  std::vector<BugGroup> timing_assumptions;   // Sorted by location. They are no bugs.
  std::vector<std::string> restricted_loops;  // As in Record.
  bool reached_loop_limit = false;            // As in Record.
  uint64_t queried_name_mask = 0;             // As in Record.
  std::vector<std::string> absent_paths;      // Of all records.
  bool has_read_cpu_count = false;            // As in Record.
  std::vector<BugGroup> sampled_bugs;         // Those that only its interleaved samples have found.
  std::vector<std::string> uninterleaved_races;  // As in Record.
  // The chunks with the examples of sampled_bugs. The chunk set has only those that are coverage.
  std::vector<std::string> sampled_bug_chunk_ids;
  bool has_batched_atomics = false;  // As in Record, for any schedule.
  uint32_t restriction_mask = 0;     // The same.

  size_t count_bugs() const { return bugs.size() + sampled_bugs.size(); }
  bool operator==(const ProgramResult&) const = default;
};

// The results of a run's programs, by program index.
struct RunResult {
  std::vector<ProgramResult> programs;
  // In a sealed result, what fetch_chunk_set needs for each program; otherwise empty.
  std::vector<std::string> chunk_set_ids;
  RunTiming timing;
};

// The versioned binary form, for messages and artifacts. decode_run_result throws kCorruptData.
std::string encode_run_result(const RunResult& result);
RunResult decode_run_result(std::string_view bytes);

}  // namespace heddle
