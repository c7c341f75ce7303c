#include "storage/verifier/program_result.h"

#include "storage/ledger/message_mapping.h"

namespace heddle {

constexpr std::string_view kRunResultHeader = "HDLR\x02";
constexpr std::string_view kVersion1RunResultHeader = "HDLR\x01";

HEDDLE_MAP_STRUCT(DivergedPrefix, prefix, divergence);
HEDDLE_MAP_STRUCT(BlockedGroup, cause, prefix_count, first_prefix);
HEDDLE_MAP_STRUCT(SuppressionCount, rule, schedule_count);
HEDDLE_MAP_STRUCT(ResultStatistics, repeated_count, reused_count, ancestor_replay_count,
                  cpu_time_us, busy_time_us, chunk_count, stored_bytes, fallback_counts);
HEDDLE_MAP_STRUCT(ProgramResult, is_complete, completed_bound, completed_switches,
                  next_length_unexplored_count, schedule_count, schedule_counts_by_preemptions,
                  unexplored_prefix_count, divergence_count, divergences, blocked_groups, bugs,
                  suppressions, fairness_excluded_choice, has_switch_points, sample_count,
                  statistics, timing_assumptions, restricted_loops, reached_loop_limit,
                  queried_name_mask);
HEDDLE_MAP_STRUCT(RunResult, programs, chunk_set_ids);

// The positional layout of format version 1. It never changes.
void visit_fields(DivergedPrefix& value, auto& visit) { visit(value.prefix, value.divergence); }
void visit_fields(BlockedGroup& value, auto& visit) {
  visit(value.cause, value.prefix_count, value.first_prefix);
}
void visit_fields(SuppressionCount& value, auto& visit) { visit(value.rule, value.schedule_count); }
void visit_fields(ProgramResult& value, auto& visit) {
  ResultStatistics& statistics = value.statistics;
  visit(value.is_complete, value.completed_bound, value.schedule_count,
        value.schedule_counts_by_preemptions, value.unexplored_prefix_count, value.divergence_count,
        value.divergences, value.blocked_groups, value.bugs, value.suppressions,
        value.fairness_excluded_choice, value.has_switch_points, value.sample_count,
        statistics.repeated_count, statistics.reused_count, statistics.ancestor_replay_count,
        statistics.cpu_time_us, statistics.busy_time_us, statistics.chunk_count,
        statistics.stored_bytes);
}
void visit_fields(RunResult& value, auto& visit) { visit(value.programs, value.chunk_set_ids); }

std::string encode_run_result(const RunResult& result) {
  return encode_message<stored::RunResult>(kRunResultHeader, result);
}

RunResult decode_run_result(std::string_view bytes) {
  if (bytes.starts_with(kVersion1RunResultHeader)) {
    return decode_fields<RunResult>(bytes.substr(kVersion1RunResultHeader.size()));
  }
  require_valid(
      bytes.starts_with(kRunResultHeader),
      "a run result is not in format version 1 or 2; use the Heddle version that wrote it");
  RunResult result;
  decode_message<stored::RunResult>(bytes.substr(kRunResultHeader.size()), result);
  return result;
}

}  // namespace heddle
