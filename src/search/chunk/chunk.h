// A chunk: the immutable unit of results. docs/contributors/formats.md describes the bytes.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "search/schedule/activity.h"
#include "search/schedule/fallback_reason.h"
#include "search/schedule/key_range.h"

namespace heddle {

inline constexpr size_t kMaxChunkBytes = size_t{16} << 20;
inline constexpr size_t kMaxDecompressedChunkBytes = size_t{64} << 20;
inline constexpr uint32_t kMaxChunkRecordCount = 1U << 20;

// The values are stored.
enum class ChunkKind : uint8_t {
  kCoverage = 0,  // What the walk of one pass visits in a key range.
  kSample = 1,    // PCT schedules. The range consists of sample keys.
};

// The pass of the sample chunks of a run that explores. Those of a sampling run have pass 0.
inline constexpr uint32_t kInterleavedSamplePass = 1;

// The key space that a chunk belongs to.
struct ChunkScope {
  std::string run_id;
  uint32_t program_index = 0;
  uint32_t pass = 0;
  std::optional<uint32_t> max_switches;  // Of the pass; at most the program's.
  ChunkKind kind = ChunkKind::kCoverage;

  bool operator==(const ChunkScope&) const = default;
  void visit_fields(auto& visit) { visit(run_id, program_index, pass, max_switches, kind); }
};

// Who produced a chunk, and how that core spent the time since its previous chunk of the run.
struct ChunkTiming {
  std::string worker_name;
  uint32_t slot_index = 0;
  int64_t end_unix_time_ms = 0;
  ActivityTimes times;
  bool is_check = false;  // It repeats another worker's schedules on purpose, and outside any slot.
  // The other workers that have run some of its ancestors.
  std::vector<std::string> ancestor_worker_names;

  bool operator==(const ChunkTiming&) const = default;
  void visit_fields(auto& visit) {
    visit(worker_name, slot_index, end_unix_time_ms, times, is_check, ancestor_worker_names);
  }
};

// What producing one chunk cost. It is not part of any record.
struct ChunkStatistics {
  uint64_t ancestor_replay_count = 0;
  uint64_t cpu_time_us = 0;        // Of the test processes and the worker.
  uint64_t busy_time_us = 0;       // Wall time of the worker core.
  FallbackCounts fallback_counts;  // It follows the header, from chunk version 2 on.
  ChunkTiming timing;              // It follows those, from version 3 on.

  void visit_fields(auto& visit) { visit(ancestor_replay_count, cpu_time_us, busy_time_us); }
};

struct ChunkHeader {
  ChunkScope scope;
  KeyRange range;
  uint32_t record_count = 0;  // Ancestors included.
  ChunkStatistics statistics;

  void visit_fields(auto& visit) { visit(scope, range, record_count, statistics); }
};

// Checks the version and the checksum, and decompresses nothing. Throws kCorruptData.
ChunkHeader read_chunk_header(std::string_view chunk_bytes);

}  // namespace heddle
