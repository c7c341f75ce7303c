#include "storage/verifier/program_result.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "storage/ledger/message_mapping.h"

namespace heddle {

// A Protobuf message has at most 2 GiB, so a large result is a list of version 2 results. The first
// has no bug, timing assumption or blocked group, and each later one has some of one program.
constexpr std::string_view kSegmentedRunResultHeader = "HDLR\x03";
constexpr size_t kResultSegmentBytes = size_t{16} << 20;
constexpr std::string_view kRunResultHeader = "HDLR\x02";
constexpr std::string_view kVersion1RunResultHeader = "HDLR\x01";

HEDDLE_MAP_STRUCT(DivergedPrefix, prefix, divergence);
HEDDLE_MAP_STRUCT(BlockedGroup, cause, prefix_count, first_prefix);
HEDDLE_MAP_STRUCT(SuppressionCount, rule, schedule_count);
HEDDLE_MAP_STRUCT(ResultStatistics, repeated_count, reused_count, ancestor_replay_count,
                  cpu_time_us, busy_time_us, chunk_count, stored_bytes, fallback_counts,
                  interleaved_sample_count, checked_count);
HEDDLE_MAP_STRUCT(ProgramResult, is_complete, completed_bound, completed_switches,
                  next_length_unexplored_count, schedule_count, schedule_counts_by_preemptions,
                  unexplored_prefix_count, divergence_count, divergences, blocked_groups, bugs,
                  suppressions, fairness_excluded_choice, has_switch_points, sample_count,
                  statistics, timing_assumptions, restricted_loops, reached_loop_limit,
                  queried_name_mask, absent_paths, has_read_cpu_count, sampled_bugs,
                  uninterleaved_races, sampled_bug_chunk_ids, has_batched_atomics,
                  restriction_mask);
HEDDLE_MAP_STRUCT(PhaseTiming, core_count, median_ms, percentile_90_ms, last_ms);
HEDDLE_MAP_STRUCT(CoreTiming, worker_name, slot_index, start_ms, end_ms, last_program_index, times);
HEDDLE_MAP_STRUCT(RunTiming, worker_count, first_range_start, pass_ends, last_range_end, last_cores,
                  start_ms, interval_ms, intervals);
HEDDLE_MAP_STRUCT(RunResult, programs, chunk_set_ids, timing);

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

namespace {

// Calls `visit` with the member pointer of each list that can grow with the number of schedules.
void visit_group_lists(auto visit) {
  visit(&ProgramResult::bugs);
  visit(&ProgramResult::sampled_bugs);
  visit(&ProgramResult::timing_assumptions);
  visit(&ProgramResult::blocked_groups);
}

size_t estimate_group_bytes(const BugGroup& group) {
  return sizeof group + group.location.size() + group.message.size() + group.output.size() +
         group.signature.size() + group.prefix.size() * sizeof(Prefix::value_type);
}

size_t estimate_group_bytes(const BlockedGroup& group) {
  return sizeof group + group.cause.size() + group.first_prefix.size() * sizeof(Prefix::value_type);
}

std::string encode_result_segment(const RunResult& result) {
  return encode_message<stored::RunResult>(kRunResultHeader, result);
}

std::vector<std::string> split_run_result(RunResult result) {
  std::vector<std::string> segments(1);
  for (size_t program_index = 0; program_index < result.programs.size(); ++program_index) {
    visit_group_lists([&](auto list) {
      auto groups = std::exchange(result.programs[program_index].*list, {});
      for (auto group = groups.begin(); group != groups.end();) {
        RunResult segment{std::vector<ProgramResult>(program_index + 1)};
        for (size_t byte_count = 0; group != groups.end() && byte_count < kResultSegmentBytes;
             ++group) {
          byte_count += estimate_group_bytes(*group);
          (segment.programs.back().*list).push_back(std::move(*group));
        }
        segments.push_back(encode_result_segment(segment));
      }
    });
  }
  segments.front() = encode_result_segment(result);
  return segments;
}

RunResult decode_result_segment(std::string_view bytes) {
  require_valid(
      bytes.starts_with(kRunResultHeader),
      "a run result is not in format version 1 to 3; use the Heddle version that wrote it");
  RunResult result;
  decode_message<stored::RunResult>(bytes.substr(kRunResultHeader.size()), result);
  return result;
}

RunResult join_result_segments(std::vector<std::string> segments) {
  require_valid(!segments.empty(), "a run result has no segment");
  RunResult result = decode_result_segment(segments.front());
  for (size_t index = 1; index < segments.size(); ++index) {
    RunResult segment = decode_result_segment(std::exchange(segments[index], {}));
    require_valid(!segment.programs.empty() && segment.programs.size() <= result.programs.size(),
                  "a segment of a run result has an unknown program");
    visit_group_lists([&](auto list) {
      std::ranges::move(segment.programs.back().*list,
                        std::back_inserter(result.programs[segment.programs.size() - 1].*list));
    });
  }
  return result;
}

}  // namespace

std::string encode_run_result(const RunResult& result) {
  size_t byte_count = 0;
  for (const ProgramResult& program : result.programs) {
    visit_group_lists([&](auto list) {
      for (const auto& group : program.*list) byte_count += estimate_group_bytes(group);
    });
  }
  if (byte_count <= kResultSegmentBytes) return encode_result_segment(result);
  return std::string(kSegmentedRunResultHeader) + encode_fields(split_run_result(result));
}

RunResult decode_run_result(std::string_view bytes) {
  if (bytes.starts_with(kVersion1RunResultHeader)) {
    return decode_fields<RunResult>(bytes.substr(kVersion1RunResultHeader.size()));
  }
  if (!bytes.starts_with(kSegmentedRunResultHeader)) return decode_result_segment(bytes);
  return join_result_segments(
      decode_fields<std::vector<std::string>>(bytes.substr(kSegmentedRunResultHeader.size())));
}

}  // namespace heddle
