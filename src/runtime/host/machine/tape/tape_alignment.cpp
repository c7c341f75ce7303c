// The choice of a reference. It affects only the cost of a schedule.

#include "runtime/host/machine/tape/tape_follower.h"

namespace heddle::runtime {
namespace {

// In the unit of TapeDifferences::count_lines.
constexpr uint64_t kMinSearchCost = 1000;
constexpr uint64_t kGapEventCost = 2;
constexpr uint64_t kGapSegmentCost = 30;
constexpr uint64_t kCommonEventsPerCost = 8;
constexpr uint64_t kFollowedEventGain = 25;
// An alignment may cost this part of the possible gain, by how well its kind of key predicts.
constexpr uint64_t kPermutationGainDivisor = 2;
constexpr uint64_t kRecentGainDivisor = 4;
constexpr uint64_t kLastGainDivisor = 64;
constexpr uint64_t kPairGainDivisor = 32;
constexpr uint32_t kFailuresPerSkippedSearch = 8;
constexpr uint32_t kMaxSkippedSearchCount = 16;

}  // namespace

void TapeFollower::find_reference() {
  if (!are_schedules_long()) return;
  if (search_.skipped_count != 0) {
    --search_.skipped_count;
  } else if (search_references()) {
    search_ = {};
  } else {
    search_.skipped_count =
        std::min(++search_.failure_count / kFailuresPerSkippedSearch, kMaxSkippedSearchCount);
  }
}

bool TapeFollower::search_references() {
  using enum SegmentContext::KeyKind;
  const auto keys = contexts_.back().get_keys();
  if (try_indexed_reference(keys[kAllSegments], kPermutationGainDivisor) ||
      try_indexed_reference(keys[kRecentSegments], kRecentGainDivisor) ||
      try_indexed_reference(keys[kLastSegments], kLastGainDivisor)) {
    return true;
  }
  const std::optional<TapeStore::Position> position = search_last_reference();
  return (position && try_reference(*position, kMinSearchCost)) ||
         try_indexed_reference(keys[kLastPair], kPairGainDivisor);
}

// The alignments of a schedule may cost a part of the possible gain, and of the cost of its hits.
bool TapeFollower::try_indexed_reference(uint64_t hash, uint64_t gain_divisor) {
  const std::optional<TapeStore::Position> position = store_.find_position(hash, end_[-1]);
  if (!position) return false;
  const uint64_t max_gain = kFollowedEventGain * (position->end - position->event);
  const uint64_t budget = kMinSearchCost + max_gain / gain_divisor + costs_.hit_cost / 2;
  const uint64_t max_cost = std::min(max_gain, budget - std::min(budget, costs_.alignment_cost));
  if (max_cost <= 2 * costs_.rejected_cost) return false;
  const bool is_aligned = try_reference(*position, max_cost);
  costs_.rejected_cost = is_aligned ? 0 : max_cost;
  return is_aligned;
}

std::optional<TapeStore::Position> TapeFollower::search_last_reference() const {
  constexpr int64_t kMaxDistance = 64;
  if (!alignment_) return std::nullopt;
  TapeStore::Position position = alignment_->reference;
  const TapeEvent* end = position.event + std::min(position.end - position.event, kMaxDistance);
  position.event = std::find(position.event, end, end_[-1]);
  return position.event != end ? std::optional(position) : std::nullopt;
}

TapeFollower::CommonPrefix& TapeFollower::get_common_prefix(uint64_t tape_id) {
  CommonPrefix& prefix = common_prefixes_[AddressHash()(tape_id) % common_prefixes_.size()];
  if (prefix.tape_id == tape_id) return prefix;
  const auto next =
      std::ranges::upper_bound(unchanged_prefixes_, tape_id, {}, &CommonPrefix::tape_id);
  prefix = {tape_id, next != unchanged_prefixes_.begin() ? next[-1].size : 0};
  return prefix;
}

bool TapeFollower::try_reference(TapeStore::Position position, uint64_t max_cost) {
  ++position.event;
  const bool is_continued = alignment_ && alignment_->reference.begin == position.begin &&
                            alignment_->reference.event <= position.event;
  TapeSpan own_events(is_continued ? alignment_->own_event : begin_, end_);
  TapeSpan other_events(is_continued ? alignment_->reference.event : position.begin,
                        position.event);
  const auto skip_events = [&](uint64_t count) {
    count = std::min({count, own_events.size(), other_events.size()});
    own_events = own_events.subspan(count);
    other_events = other_events.subspan(count);
  };
  if (!is_continued) skip_events(get_common_prefix(position.tape_id).size);
  uint64_t cost = own_events.size() / kCommonEventsPerCost;
  if (cost > max_cost) return false;
  const runtime_api::PhaseTimer timer(counters_[runtime_api::kAlignmentTicks]);
  if (!is_continued) {
    skip_events(count_common_prefix(own_events, other_events));
    get_common_prefix(position.tape_id).size = own_events.data() - begin_;
  }
  // About every fourth event is a segment.
  bool is_usable = comparison_.find_gaps(own_events, other_events,
                                         (max_cost - cost) / (kGapEventCost + kGapSegmentCost / 4));
  cost += kGapEventCost * comparison_.get_gap_event_count();
  for (const TapeComparison::Gap& gap : comparison_.get_gaps()) {
    prefetch_output_headers(gap.other_events);
  }
  uint64_t line_count = 0;
  for (const auto& [own_gap, other_gap] : comparison_.get_gaps()) {
    for (const TapeSpan gap : {own_gap, other_gap}) {
      for (const TapeEvent& event : is_usable ? gap : TapeSpan()) {
        if (event.get_kind() != TapeEvent::kSegment) continue;
        is_usable = is_usable && cache_.has_entry(event.get_argument());
        if (!is_usable) break;
        event.get_entry()->outputs.prefetch_lists();
        line_count += kGapSegmentCost + TapeDifferences::count_lines(*event.get_entry());
        is_usable = cost + line_count <= max_cost;
      }
    }
  }
  if (!is_usable) {
    costs_.alignment_cost += cost;
    return false;
  }
  cost += line_count;
  costs_.alignment_cost += cost;
  if (!is_continued) differences_.clear();
  // FreedMemory does not have the last segment yet, but that has the same effect on both sides.
  differences_.add_gaps(comparison_.get_gaps(), freed_memory_);
  alignment_ = {position, end_};
  next_mutation_ = next_ = position.event;
  last_prefetched_ = position.event - 1;
  prefetched_.fill(last_prefetched_);
  for (size_t index = 0; index < 2 * prefetched_.size(); ++index) prefetch_segments();
  return true;
}

}  // namespace heddle::runtime
