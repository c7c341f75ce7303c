#include "support/chunk_fixtures.h"

#include "search/chunk/chunk_builder.h"
#include "search/chunk/chunk_reader.h"

namespace heddle {

std::vector<Record> select_chunk_records(const std::vector<Record>& tree, const ChunkScope& scope,
                                         const KeyRange& range) {
  std::vector<Record> records;
  const Record* last_leaf = nullptr;  // The last record whose children cannot run.
  for (const Record& record : tree) {
    if (last_leaf != nullptr && is_proper_ancestor(last_leaf->prefix, record.prefix)) continue;
    if (record.divergence || record.blocked_cause || record.reached_step_limit) last_leaf = &record;
    const size_t free_switch_count = record.prefix.size() - record.preemption_count;
    const bool can_reach_pass =
        record.preemption_count <= scope.pass &&
        free_switch_count + scope.pass <= scope.max_switches.value_or(UINT32_MAX);
    if ((can_reach_pass || record.prefix.empty()) &&
        (range.contains(record.prefix) || is_proper_ancestor(record.prefix, range.begin))) {
      records.push_back(record);
    }
  }
  return records;
}

std::string build_chunk(const std::vector<Record>& records, const ChunkScope& scope,
                        const KeyRange& range, uint64_t cpu_time_us) {
  ChunkBuilder builder(scope, range.begin);
  for (const Record& record : records) {
    builder.add_record(record, record.findings.empty() ? "" : format_prefix(record.prefix));
  }
  return builder.finish_chunk(range.end, {.cpu_time_us = cpu_time_us});
}

std::vector<Record> decode_chunk_records(std::string_view chunk_bytes) {
  std::vector<Record> records;
  for (ChunkReader reader(chunk_bytes); reader.read_record();) {
    records.push_back(reader.get_record().decode_record());
  }
  return records;
}

Prefix draw_key(const std::vector<Record>& tree, std::mt19937& random) {
  const Prefix& prefix = tree[random() % tree.size()].prefix;
  return std::vector{prefix, get_successor_key(prefix), get_subtree_end_key(prefix)}[random() % 3];
}

}  // namespace heddle
