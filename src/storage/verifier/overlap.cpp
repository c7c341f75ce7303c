#include "storage/verifier/overlap.h"

#include "search/chunk/chunk_reader.h"

namespace heddle {
namespace {

// Returns the first prefix below the end of `range` for which the chunks have different records.
Prefix find_differing_prefix(std::string_view left_chunk, std::string_view right_chunk,
                             const KeyRange& range) {
  ChunkReader right(right_chunk);
  bool has_right = right.read_record();
  for (ChunkReader left(left_chunk); left.read_record() && left.get_record().prefix < range.end;) {
    const EncodedRecord& record = left.get_record();
    while (has_right && right.get_record().prefix < record.prefix) has_right = right.read_record();
    if (has_right && right.get_record().prefix == record.prefix && record.is_explored() &&
        right.get_record().is_explored() && !record.has_same_result(right.get_record())) {
      return record.prefix;
    }
  }
  return range.begin;
}

}  // namespace

OverlapResolution resolve_overlap(const Overlap& overlap, std::span<const std::string> chunks) {
  const std::string& new_chunk = chunks.front();
  OverlapResolution resolution;
  for (const KeyRange& range : overlap.new_ranges) {
    resolution.new_summaries.push_back(summarize_range(new_chunk, range));
  }
  for (const KeyRange& range : overlap.repeated_ranges) {
    resolution.repeated_count += summarize_range(new_chunk, range).tally.schedule_count;
  }
  for (size_t index = 0; index < overlap.compared_ranges.size(); ++index) {
    const KeyRange& range = overlap.compared_ranges[index];
    const RangeSummary expected = summarize_range(chunks[index + 1], range);
    const RangeSummary actual = summarize_range(new_chunk, range);
    if (actual.primary_digest != expected.primary_digest ||
        actual.ancestor_digest != expected.ancestor_digest ||
        actual.begin_path != expected.begin_path) {
      const ChunkHeader header = read_chunk_header(chunks[index + 1]);
      resolution.conflicts.push_back(
          {{find_differing_prefix(chunks[index + 1], new_chunk, range), range.end},
           {header.statistics.timing.worker_name, overlap.worker_name}});
    }
  }
  if (!overlap.has_blocked_records) return resolution;
  for (ChunkReader reader(new_chunk); reader.read_record();) {
    const EncodedRecord& record = reader.get_record();
    if (record.has_flag(kBlockedFlag)) resolution.blocked_records.push_back(record.decode_record());
  }
  return resolution;
}

}  // namespace heddle
