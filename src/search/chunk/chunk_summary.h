// What the verifier needs to know about a chunk. A storage node computes the summary from the
// records when it stores the chunk, so a summary is never a worker's claim.
#pragma once

#include <string_view>
#include <vector>

#include "search/chunk/chunk.h"
#include "search/chunk/span_codec.h"
#include "search/chunk/tally.h"

namespace heddle {

// Describes the primary records with one prefix length.
struct LengthSummary {
  uint64_t schedule_count = 0;
  uint64_t digest = 0;
  ChildCounts children;  // Whatever the limits.

  void operator+=(const LengthSummary& other) {
    schedule_count += other.schedule_count;
    digest += other.digest;
    children += other.children;
  }
};

// Describes the records of one chunk in one key range. A primary record has as many preemptions as
// the pass. A digest is a sum of record hashes.
struct RangeSummary {
  Tally tally;  // Counts the primary records.
  // The children of the primary records within max_switches, and those of them that the step limit
  // blocks.
  ChildCounts children;
  ChildCounts blocked_children;
  uint64_t primary_digest = 0;
  uint64_t ancestor_digest = 0;        // Of the records in the range that are not primary.
  std::vector<LengthSummary> lengths;  // By prefix length.
  // The record hashes of the proper ancestors of the range's begin and end keys, by depth.
  std::vector<uint64_t> begin_path;
  std::vector<uint64_t> end_path;
  bool has_divergence = false;
  std::vector<Prefix> blocked_prefixes;
  // For sample chunks only, which are never streamed.
  std::string blocked_sample_cause;
  std::vector<std::pair<Prefix, Divergence>> diverged_samples;
  // The primary records that have not reached the step limit. Earlier releases stored 0.
  uint64_t below_step_limit_count = 0;

  // False for a summary of format version 1.
  bool has_lengths() const {
    return sum_lengths(UINT32_MAX).schedule_count == tally.schedule_count;
  }
  LengthSummary& get_length_summary(size_t length);
  LengthSummary sum_lengths(uint32_t max_length) const;
};

struct ChunkSummary {
  ChunkHeader header;
  uint64_t size_bytes = 0;
  RangeSummary records;
};

// Validates a chunk, proves its range and summarizes it. Throws kCorruptData.
ChunkSummary summarize_chunk(std::string_view chunk_bytes);

// Summarizes a part of the range of a valid chunk.
RangeSummary summarize_range(std::string_view chunk_bytes, const KeyRange& range);

}  // namespace heddle
