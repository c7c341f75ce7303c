// A record whose switch points and findings are still encoded. Counting, comparing and listing
// records needs neither expanded.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "search/schedule/record.h"

namespace heddle {

// The values are stored.
enum RecordFlag : uint8_t {
  kDivergedFlag = 1,
  kBlockedFlag = 2,
  kStepLimitFlag = 4,
  kFairnessFlag = 8,
  kDetailsFlag = 16,
  kLoopLimitFlag = 128,
  // These two describe an execution, and are not part of the record.
  kReusedFlag = 32,
  kOutputFlag = 64,
};

// The details of an explored record.
struct RecordFindings {
  std::vector<Finding> findings;
  std::vector<std::string> matched_suppressions;
  // Of these fields and the signatures, the trailing ones are omitted if they are empty or 0.
  std::vector<std::string> restricted_loops;
  uint64_t queried_name_mask = 0;
  std::vector<std::string> absent_paths;
  bool has_read_cpu_count = false;
  std::vector<std::string> uninterleaved_races;
  bool has_batched_atomics = false;
  uint8_t restriction_mask = 0;

  void visit_fields(auto& reader) {
    reader(findings, matched_suppressions);
    if (!reader.empty()) reader(restricted_loops);
    if (reader.empty()) return;
    for (Finding& finding : findings) reader(finding.signature);
    if (!reader.empty()) reader(queried_name_mask);
    if (!reader.empty()) reader(absent_paths, has_read_cpu_count);
    if (!reader.empty()) reader(uninterleaved_races);
    if (!reader.empty()) reader(has_batched_atomics);
    if (!reader.empty()) reader(restriction_mask);
  }
};

struct ChunkHeader;

// Methods that decode throw kCorruptData.
struct EncodedRecord {
  Prefix prefix;
  uint32_t preemption_count = 0;
  uint8_t flags = 0;
  uint64_t fingerprint = 0;
  std::string_view spans;
  std::string_view details;  // A Divergence, a blocked cause, RecordFindings or nothing.
  std::string_view output;
  const ChunkHeader* header = nullptr;  // Of the chunk that it was read from, if any.

  bool has_flag(RecordFlag flag) const { return (flags & flag) != 0; }
  bool is_explored() const { return (flags & (kDivergedFlag | kBlockedFlag)) == 0; }
  bool has_runnable_children() const { return is_explored() && !has_flag(kStepLimitFlag); }

  Outcome get_outcome() const;
  // Record equality, for two records of one prefix.
  bool has_same_result(const EncodedRecord& other) const;
  // Equal for equal records. It covers the prefix.
  uint64_t compute_hash() const;
  Record decode_record() const;
};

}  // namespace heddle
