// The part of incremental verification that reads records: a chunk that overlaps earlier ones, or
// that has blocked subtrees, counts only in parts of its range.
#pragma once

#include <span>
#include <vector>

#include "search/chunk/chunk_summary.h"
#include "storage/ledger/ledger_client.h"
#include "storage/verifier/record_conflict.h"

namespace heddle {

struct Overlap {
  ChunkScope scope;
  // The new chunk, then for each compared range the chunk that already counts there.
  std::vector<ObjectId> chunk_ids;
  std::vector<KeyRange> compared_ranges;
  std::vector<KeyRange> new_ranges;       // The new chunk is the first to cover these.
  std::vector<KeyRange> repeated_ranges;  // It is the second to cover these.
  bool has_blocked_records = false;
  std::string worker_name;  // Of the new chunk.
};

struct OverlapResolution {
  std::vector<RangeSummary> new_summaries;  // One for each of Overlap::new_ranges.
  uint64_t repeated_count = 0;
  std::vector<RecordConflict> conflicts;
  std::vector<Record> blocked_records;  // Of the new chunk, if Overlap::has_blocked_records.
};

// `chunks` corresponds to overlap.chunk_ids.
OverlapResolution resolve_overlap(const Overlap& overlap, std::span<const std::string> chunks);

}  // namespace heddle
