#include "search/chunk/chunk_builder.h"

#include <algorithm>

#include "search/chunk/chunk_layout.h"
#include "search/chunk/chunk_summary.h"
#include "search/chunk/encoded_record.h"
#include "search/chunk/span_codec.h"
#include "search/schedule/binary_codec.h"

namespace heddle {
namespace {

// For the header and for the ancestors' hashes. As much again is reserved for a blocked record.
constexpr size_t kReservedChunkBytes = size_t{512} << 10;

// An upper bound on the encoding of one element of a summary, without its texts.
size_t estimate_entry_bytes(const Prefix& prefix = {}) { return 96 + 10 * prefix.size(); }

size_t estimate_summary_bytes(const RangeSummary& summary) {
  const Tally& tally = summary.tally;
  size_t size = summary.lengths.size() * estimate_entry_bytes();
  size += summary.blocked_sample_cause.size();
  for (const auto& [key, group] : tally.bugs) {
    size += estimate_entry_bytes(group.prefix) + 2 * group.location.size() + group.message.size() +
            group.signature.size();
  }
  for (const auto& [prefix, output] : tally.example_outputs) {
    size += estimate_entry_bytes(prefix) + output.size();
  }
  for (const auto* counts : {&tally.suppression_counts, &tally.restricted_loop_counts,
                             &tally.absent_path_counts, &tally.uninterleaved_race_counts}) {
    for (const auto& [text, count] : *counts) size += estimate_entry_bytes() + text.size();
  }
  for (const Prefix& prefix : summary.blocked_prefixes) size += estimate_entry_bytes(prefix);
  for (const auto& [prefix, divergence] : summary.diverged_samples) {
    size += estimate_entry_bytes(prefix) + divergence.expected.size() + divergence.actual.size();
  }
  return size;
}

// An upper bound on what `record` adds to a summary, without its texts.
size_t estimate_entry_bytes(const Record& record) {
  return (1 + record.findings.size()) * estimate_entry_bytes(record.prefix) +
         (record.matched_suppressions.size() + record.restricted_loops.size() +
          record.absent_paths.size() + record.uninterleaved_races.size()) *
             estimate_entry_bytes();
}

}  // namespace

struct ChunkBuilder::State {
  // Where a record is in the columns.
  struct RecordLocation {
    uint32_t preemption_count = 0;
    uint8_t flags = 0;
    uint64_t fingerprint = 0;
    size_t spans_offset = 0;
    size_t texts_offset = 0;
    size_t entry_bytes = 0;
  };

  // Writes the length that `prefix` shares with the previous one, then the other entries.
  // The first of those is relative to the entry that it replaces, if there is one.
  void append_prefix(const Prefix& prefix, uint32_t preemption_count) {
    const size_t shared_length = std::ranges::mismatch(prefix, last_prefix).in1 - prefix.begin();
    BinaryWriter writer(columns.prefixes);
    writer(preemption_count, shared_length, prefix.size() - shared_length);
    for (size_t index = shared_length; index < prefix.size(); ++index) {
      PrefixEntry forced = prefix[index];
      if (index == shared_length && index < last_prefix.size()) {
        forced.step = last_prefix[index].step - forced.step;
        if (forced.step == 0) {
          forced.choice =
              Choice::from_code(forced.choice.get_code() - last_prefix[index].choice.get_code());
        }
      }
      writer(forced);
    }
    last_prefix = prefix;
  }

  // Uses `prefix` instead of record.prefix, which saves a copy.
  void append_record(const Prefix& prefix, const EncodedRecord& record, size_t entry_bytes) {
    if (header.scope.kind == ChunkKind::kCoverage) {
      if (prefix.size() > path.size()) {
        throw Error(ErrorCode::kInternal,
                    "the record of " + format_prefix(prefix) + " was added before its parent");
      }
      path.resize(prefix.size());
      path.push_back({record.preemption_count, record.flags, record.fingerprint,
                      columns.spans.size(), columns.texts.size(), entry_bytes});
    }
    total_entry_bytes += entry_bytes;
    append_prefix(prefix, record.preemption_count);
    columns.flags.push_back(static_cast<char>(record.flags));
    columns.fingerprints.append(reinterpret_cast<const char*>(&record.fingerprint),
                                sizeof record.fingerprint);
    columns.spans.append(record.spans).push_back('\0');
    if (record.has_flag(kDetailsFlag)) BinaryWriter{columns.texts}(record.details);
    if (record.has_flag(kOutputFlag)) BinaryWriter{columns.texts}(record.output);
    ++header.record_count;
  }

  // An upper bound that counts a repeated finding each time.
  size_t get_max_summary_bytes() const { return total_entry_bytes + 2 * columns.texts.size(); }

  bool can_append_record(const Prefix& prefix, const EncodedRecord& record,
                         size_t entry_bytes) const {
    const size_t reserved_bytes = (record.has_flag(kBlockedFlag) ? 1 : 2) * kReservedChunkBytes;
    const size_t max_bytes = kMaxChunkBytes - reserved_bytes;
    const size_t record_bytes = estimate_entry_bytes(prefix) + entry_bytes + record.spans.size() +
                                2 * record.details.size() + record.output.size();
    if (std::max(columns.get_byte_count(), get_max_summary_bytes()) + record_bytes <= max_bytes) {
      return true;
    }
    if (entry_bytes > max_bytes) return false;
    State trial = *this;
    trial.append_record(prefix, record, entry_bytes);
    if (trial.columns.get_byte_count() > kMaxDecompressedChunkBytes - reserved_bytes) return false;
    trial.header.range.end = get_end_key();
    const std::string bytes = pack_chunk(trial.header, trial.columns);
    return bytes.size() <= max_bytes &&
           estimate_summary_bytes(summarize_range(bytes, trial.header.range)) <= max_bytes;
  }

  // Empties the chunk, except for the proper ancestors of `begin_key`.
  void start_chunk(const Prefix& begin_key, bool keeps_outputs) {
    const ChunkColumns old_columns = std::exchange(columns, {});
    const std::vector<RecordLocation> old_path = std::exchange(path, {});
    const Prefix old_prefix = std::exchange(last_prefix, {});
    columns.spans.reserve(old_columns.spans.size());
    header.range.begin = begin_key;
    header.record_count = 0;
    added_count = 0;
    total_entry_bytes = 0;
    for (size_t depth = 0; depth < old_path.size(); ++depth) {
      const Prefix prefix(old_prefix.data(), old_prefix.data() + depth);
      if (!is_proper_ancestor(prefix, begin_key)) break;
      const RecordLocation& location = old_path[depth];
      EncodedRecord record{.preemption_count = location.preemption_count,
                           .flags = static_cast<uint8_t>(location.flags & ~kReusedFlag),
                           .fingerprint = location.fingerprint,
                           .spans = old_columns.spans.c_str() + location.spans_offset};
      // The output is repeated too, because the chunk with the first copy may never be stored.
      BinaryReader texts(std::string_view(old_columns.texts).substr(location.texts_offset));
      if (record.has_flag(kDetailsFlag)) texts(record.details);
      if (!keeps_outputs) record.flags &= ~kOutputFlag;
      if (record.has_flag(kOutputFlag)) texts(record.output);
      append_record(prefix, record, location.entry_bytes);
    }
  }

  ChunkHeader header;
  ChunkColumns columns;
  uint32_t added_count = 0;
  size_t total_entry_bytes = 0;  // The sum of estimate_entry_bytes over the records with details.
  Prefix last_prefix;
  std::vector<RecordLocation> path;  // The last record and its ancestors, by depth.
  std::string span_buffer;
  std::string details_buffer;
};

ChunkBuilder::ChunkBuilder(ChunkScope scope, Prefix begin_key) : state_(std::make_unique<State>()) {
  state_->header.scope = std::move(scope);
  state_->header.range.begin = std::move(begin_key);
}

ChunkBuilder::ChunkBuilder(ChunkBuilder&&) noexcept = default;
ChunkBuilder& ChunkBuilder::operator=(ChunkBuilder&&) noexcept = default;
ChunkBuilder::~ChunkBuilder() = default;

bool ChunkBuilder::add_record(const Record& record, std::string_view output, bool is_reused) {
  EncodedRecord encoded{.preemption_count = record.preemption_count, .output = output};
  state_->details_buffer.clear();
  BinaryWriter details_writer(state_->details_buffer);
  if (record.divergence) {
    encoded.flags = kDivergedFlag;
    details_writer(*record.divergence);
  } else if (record.blocked_cause) {
    encoded.flags = kBlockedFlag;
    details_writer(*record.blocked_cause);
    if (record.blocked_kind != BlockedKind::kOther) details_writer(record.blocked_kind);
  } else {
    encoded.fingerprint = record.fingerprint;
    if (state_->header.scope.kind == ChunkKind::kCoverage) {
      encoded.spans = encode_spans(record.switch_points, record.prefix, state_->span_buffer);
    }
    const bool has_restrictions = record.has_batched_atomics || record.restriction_mask != 0;
    const bool has_caveats = !record.uninterleaved_races.empty() || has_restrictions;
    const bool has_system_queries =
        !record.absent_paths.empty() || record.has_read_cpu_count || has_caveats;
    const bool has_queries = has_system_queries || record.queried_name_mask != 0;
    if (!record.findings.empty() || !record.matched_suppressions.empty() ||
        !record.restricted_loops.empty() || has_queries) {
      details_writer(record.findings, record.matched_suppressions);
      const bool has_signatures =
          has_queries || (!record.findings.empty() && !record.findings.front().signature.empty());
      if (has_signatures || !record.restricted_loops.empty()) {
        details_writer(record.restricted_loops);
      }
      if (has_signatures) {
        for (const Finding& finding : record.findings) details_writer(finding.signature);
      }
      if (has_queries) details_writer(record.queried_name_mask);
      if (has_system_queries) details_writer(record.absent_paths, record.has_read_cpu_count);
      if (has_caveats) details_writer(record.uninterleaved_races);
      if (has_restrictions) details_writer(record.has_batched_atomics);
      if (record.restriction_mask != 0) details_writer(record.restriction_mask);
    }
    if (record.reached_step_limit) encoded.flags |= kStepLimitFlag;
    if (record.fairness_excluded_choice) encoded.flags |= kFairnessFlag;
    if (record.reached_loop_limit) encoded.flags |= kLoopLimitFlag;
  }
  encoded.details = state_->details_buffer;
  if (!encoded.details.empty()) encoded.flags |= kDetailsFlag;
  if (!output.empty()) encoded.flags |= kOutputFlag;
  if (is_reused) encoded.flags |= kReusedFlag;
  const size_t entry_bytes = encoded.details.empty() ? 0 : estimate_entry_bytes(record);
  if (!state_->can_append_record(record.prefix, encoded, entry_bytes)) return false;
  state_->append_record(record.prefix, encoded, entry_bytes);
  ++state_->added_count;
  return true;
}

void ChunkBuilder::remove_ancestor_outputs() {
  state_->start_chunk(state_->header.range.begin, /*keeps_outputs=*/false);
}

uint32_t ChunkBuilder::get_record_count() const { return state_->added_count; }

bool ChunkBuilder::is_full() const {
  constexpr size_t kLimitToTargetRatio = 8;
  const ChunkColumns& columns = state_->columns;
  const size_t byte_count = columns.get_byte_count();
  return state_->added_count > 0 &&
         (byte_count >= kMaxDecompressedChunkBytes / kLimitToTargetRatio ||
          byte_count - columns.spans.size() >= kMaxChunkBytes / kLimitToTargetRatio ||
          state_->get_max_summary_bytes() >= kMaxChunkBytes / 2 ||
          state_->header.record_count >= kMaxChunkRecordCount / kLimitToTargetRatio);
}

std::string ChunkBuilder::finish_chunk(const Prefix& end_key, const ChunkStatistics& statistics) {
  ChunkHeader& header = state_->header;
  // During the seek, the next visited key is an ancestor, which is below the range.
  header.range.end = std::max(end_key, header.range.begin);
  header.statistics = statistics;
  std::string bytes = pack_chunk(header, state_->columns);
  state_->start_chunk(header.range.end, /*keeps_outputs=*/true);
  return bytes;
}

}  // namespace heddle
