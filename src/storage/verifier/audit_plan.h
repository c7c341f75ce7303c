// Divides the key space of a program into segments that can be audited independently.
#pragma once

#include <string>
#include <vector>

#include "storage/verifier/record_merger.h"

namespace heddle {

struct AuditSegment {
  KeyRange range;
  // Sorted by begin key. They have every distinct record in `range`, and of each proper ancestor of
  // range.begin.
  std::vector<RecordSource> sources;
};

// Returns segments in key order that partition the key space. Each of `begin_keys`, which are
// sorted, starts one. A segment with twice `segment_bytes` of chunks is divided further.
std::vector<AuditSegment> plan_segments(const ChunkSet& chunk_set,
                                        const std::vector<Prefix>& begin_keys,
                                        uint64_t segment_bytes);

// Equal for two segments of one program only if their audits read the same records.
std::string compute_segment_digest(const AuditSegment& segment);

}  // namespace heddle
