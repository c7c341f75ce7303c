#include "storage/ledger/summary_codec.h"

#include "storage/ledger/message_mapping.h"

namespace heddle {

// Format version 1 starts with the length of a run ID, which is never 0.
constexpr std::string_view kSummaryHeader("\0", 1);

template <>
struct MessageMapping<std::pair<Outcome, std::string>> {
  static void copy_fields(auto& native, auto& proto) {
    HEDDLE_MAP_FIELD(native.first, kind)
    HEDDLE_MAP_FIELD(native.second, location)
  }
};

HEDDLE_MAP_STRUCT(ChunkScope, run_id, program_index, pass, max_switches, kind);
HEDDLE_MAP_STRUCT(KeyRange, begin, end);
HEDDLE_MAP_STRUCT(ChunkTiming, worker_name, slot_index, end_unix_time_ms, times, is_check,
                  ancestor_worker_names);
HEDDLE_MAP_STRUCT(ChunkStatistics, ancestor_replay_count, cpu_time_us, busy_time_us,
                  fallback_counts, timing);
HEDDLE_MAP_STRUCT(ChunkHeader, scope, range, record_count, statistics);
HEDDLE_MAP_STRUCT(Tally, schedule_count, reused_count, fairness_excluded_choice, has_switch_points,
                  bugs, suppression_counts, restricted_loop_counts, reached_loop_limit,
                  queried_name_mask, example_outputs, absent_path_counts, has_read_cpu_count,
                  uninterleaved_race_counts, has_batched_atomics, restriction_mask);
HEDDLE_MAP_STRUCT(ChildCounts, free_switch_count, preemption_count);
HEDDLE_MAP_STRUCT(LengthSummary, schedule_count, digest, children);
HEDDLE_MAP_STRUCT(RangeSummary, tally, children, blocked_children, primary_digest, ancestor_digest,
                  lengths, begin_path, end_path, has_divergence, blocked_prefixes,
                  blocked_sample_cause, diverged_samples, below_step_limit_count);
HEDDLE_MAP_STRUCT(ChunkSummary, header, size_bytes, records);

namespace {

// This positional layout never changes.
ChunkSummary decode_version_1_summary(std::string_view bytes) {
  ChunkSummary summary;
  ChunkHeader& header = summary.header;
  RangeSummary& records = summary.records;
  Tally& tally = records.tally;
  BinaryReader read(bytes);
  read(header.scope.run_id, header.scope.program_index, header.scope.pass,
       header.scope.max_switches, header.scope.kind, header.range, header.record_count,
       header.statistics.ancestor_replay_count, header.statistics.cpu_time_us,
       header.statistics.busy_time_us, summary.size_bytes);
  read(tally.schedule_count, tally.reused_count, tally.fairness_excluded_choice,
       tally.has_switch_points, tally.bugs, tally.suppression_counts);
  uint64_t unused_digest = 0;
  read(records.children, records.blocked_children, records.primary_digest, records.ancestor_digest,
       unused_digest, records.begin_path, records.end_path, records.has_divergence,
       records.blocked_prefixes, records.blocked_sample_cause, records.diverged_samples);
  require_valid(read.empty(), "a chunk summary has trailing bytes");
  return summary;
}

}  // namespace

std::string encode_summary(const ChunkSummary& summary) {
  return encode_message<stored::ChunkSummary>(kSummaryHeader, summary);
}

void decode_summary(std::string_view bytes, ChunkSummary& summary) {
  if (bytes.starts_with(kSummaryHeader)) {
    decode_message<stored::ChunkSummary>(bytes.substr(kSummaryHeader.size()), summary);
  } else {
    summary = decode_version_1_summary(bytes);
  }
  // Releases up to c361bf4 stored a copy of the output in each group.
  Tally& tally = summary.records.tally;
  for (auto& [key, group] : tally.bugs) {
    if (group.output.empty()) continue;
    tally.example_outputs[group.prefix] = std::exchange(group.output, {});
  }
}

}  // namespace heddle
