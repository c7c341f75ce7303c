#include "search/chunk/encoded_record.h"

#include <xxhash.h>

#include "search/chunk/span_codec.h"
#include "search/schedule/binary_codec.h"

namespace heddle {
namespace {

constexpr uint8_t kResultFlags = UINT8_MAX - kReusedFlag - kOutputFlag;

struct BlockedDetails {
  std::string cause;
  BlockedKind kind = BlockedKind::kOther;  // That value is omitted.

  void visit_fields(auto& reader) {
    reader(cause);
    if (!reader.empty()) reader(kind);
  }
};

}  // namespace

Outcome EncodedRecord::get_outcome() const {
  Outcome outcome = Outcome::kPass;
  BinaryReader reader(details);
  if (!reader.empty() && is_explored() && reader.read_varint() > 0) reader(outcome);
  return outcome;
}

bool EncodedRecord::has_same_result(const EncodedRecord& other) const {
  return preemption_count == other.preemption_count && fingerprint == other.fingerprint &&
         ((flags ^ other.flags) & kResultFlags) == 0 && spans == other.spans &&
         details == other.details;
}

uint64_t EncodedRecord::compute_hash() const {
  const std::array<uint64_t, 5> parts = {
      XXH3_64bits(prefix.data(), prefix.size() * sizeof(PrefixEntry)),
      uint64_t{preemption_count} << 8 | (flags & kResultFlags), fingerprint,
      XXH3_64bits(spans.data(), spans.size()), XXH3_64bits(details.data(), details.size())};
  return XXH3_64bits(parts.data(), sizeof parts);
}

Record EncodedRecord::decode_record() const {
  Record record{.prefix = prefix, .preemption_count = preemption_count};
  if (has_flag(kDivergedFlag)) {
    record.divergence = decode_fields<Divergence>(details);
  } else if (has_flag(kBlockedFlag)) {
    auto [cause, kind] = decode_fields<BlockedDetails>(details);
    record.blocked_cause = std::move(cause);
    record.blocked_kind = kind;
  } else {
    record.fingerprint = fingerprint;
    decode_spans(spans, prefix, {true, true}, record.switch_points);
    if (!details.empty()) {
      auto decoded = decode_fields<RecordFindings>(details);
      record.findings = std::move(decoded.findings);
      record.matched_suppressions = std::move(decoded.matched_suppressions);
      record.restricted_loops = std::move(decoded.restricted_loops);
      record.queried_name_mask = decoded.queried_name_mask;
      record.absent_paths = std::move(decoded.absent_paths);
      record.has_read_cpu_count = decoded.has_read_cpu_count;
      record.uninterleaved_races = std::move(decoded.uninterleaved_races);
      record.has_batched_atomics = decoded.has_batched_atomics;
      record.restriction_mask = decoded.restriction_mask;
    }
    record.reached_step_limit = has_flag(kStepLimitFlag);
    record.fairness_excluded_choice = has_flag(kFairnessFlag);
    record.reached_loop_limit = has_flag(kLoopLimitFlag);
  }
  return record;
}

}  // namespace heddle
