// What the chunk and record fuzzers check. An exception that escapes is a finding.
#pragma once

#include <cstdlib>

#include "storage/ledger/summary_codec.h"
#include "storage/verifier/record_merger.h"
#include "storage/verifier/tree_auditor.h"

namespace heddle {

// A chunk is either refused with kCorruptData, or the verifier can stream it and counts as many
// schedules in it as its summary does.
inline void check_chunk_properties(std::string_view chunk_bytes) {
  ChunkSummary summary;
  try {
    summary = summarize_chunk(chunk_bytes);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kCorruptData) throw;
    return;
  }
  const std::string summary_bytes = encode_summary(summary);
  ChunkSummary decoded;
  decode_summary(summary_bytes, decoded);
  if (encode_summary(decoded) != summary_bytes) std::abort();

  constexpr uint32_t kMaxAuditedPass = 1'000;
  const ChunkScope& scope = summary.header.scope;
  const KeyRange& range = summary.header.range;
  if (scope.kind != ChunkKind::kCoverage || scope.pass > kMaxAuditedPass || range.empty()) return;
  TreeAuditor auditor({scope.pass, scope.max_switches}, nullptr);
  RecordMerger merger(auditor);
  merger.add_source({}, chunk_bytes);
  merger.finish_merge();
  const uint64_t audited_count =
      auditor.finish_audit().counts.schedule_counts_by_preemptions.back();
  // The audit also counts the ancestors below the range.
  if (audited_count - summary.records.tally.schedule_count > summary.records.begin_path.size()) {
    std::abort();
  }
}

}  // namespace heddle
