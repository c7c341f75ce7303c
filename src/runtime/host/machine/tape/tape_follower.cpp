#include "runtime/host/machine/tape/tape_follower.h"

#include <utility>

namespace heddle::runtime {
namespace {

using enum runtime_api::Counter;

// In the unit of TapeDifferences::count_lines, which is about 5 ns.
constexpr uint64_t kMinHitCost = 100;
constexpr uint64_t kHitCostPerLine = 4;
// Of storing a tape, with the memory that it takes from other tapes.
constexpr uint64_t kStoredEventCost = 1;
constexpr uint64_t kStoredContextCost = 12;
// The first touch of a page is costly, so the store grows by only about 5 MB per second.
constexpr uint64_t kInitialStoreBytes = 4 * kMebibyte;
constexpr uint64_t kTicksPerStoreByte = 512;
constexpr int kRecentSegmentCount = 16;
constexpr double kAveragedScheduleCount = 256;

}  // namespace

inline const TapeEvent* TapeFollower::find_next_mutation() const {
  const TapeEvent* event = next_;
  while (event->is_observation()) ++event;
  return event;
}

inline const TapeEvent* TapeFollower::find_observation(const TapeEvent& event) {
  if (next_ == nullptr) return nullptr;
  if (next_->has_kind_and_argument_of(event)) [[likely]] {
    return next_++;
  }
  for (const TapeEvent* other = next_mutation_; other->is_observation(); ++other) {
    if (other->has_kind_and_argument_of(event)) return (next_ = other + 1) - 1;
  }
  return nullptr;
}

void TapeFollower::end_alignment() {
  if (next_ == nullptr) return;
  alignment_->reference.event = next_mutation_;
  next_mutation_ = next_ = nullptr;
}

SegmentEntry* TapeFollower::find_segment(const SegmentKey& key) {
  if (next_ == nullptr) return nullptr;
  const TapeEvent* event = find_next_mutation();
  if (event->get_kind() == TapeEvent::kSegment && cache_.has_entry(event->get_argument())) {
    SegmentEntry& entry = *event->get_entry();
    touches_differences_ = differences_.has_values() && differences_.may_touch_values(entry);
    if (entry.key == key && (!touches_differences_ || differences_.has_equal_inputs(entry))) {
      return &entry;
    }
  }
  end_alignment();
  return nullptr;
}

bool TapeFollower::add_followed_segment(const SegmentEntry& entry) {
  ++counters_[kFollowedCount];
  if (touches_differences_) differences_.erase_values(entry);
  follow_mutation(find_next_mutation());
  append_segment(entry);
  prefetch_segments();
  return differences_.add_accesses(entry.accesses);
}

// A followed segment mostly waits for memory, so the later ones are fetched in two stages.
void TapeFollower::prefetch_segments() {
  const TapeEvent* event = std::max(last_prefetched_, next_ - 1);
  if (event->get_kind() == TapeEvent::kEnd) return;
  do {
    ++event;
  } while (event->get_kind() != TapeEvent::kSegment && event->get_kind() != TapeEvent::kEnd);
  last_prefetched_ = event;
  if (event->get_kind() == TapeEvent::kSegment) event->get_entry()->prefetch_followed_members();
  const TapeEvent* earlier =
      std::exchange(prefetched_[++prefetch_count_ % prefetched_.size()], event);
  if (earlier->get_kind() != TapeEvent::kSegment || !cache_.has_entry(earlier->get_argument()))
    return;
  const SegmentEntry& entry = *earlier->get_entry();
  prefetch_bytes(entry.footprint.data(), 2 * kLineSize);
  prefetch_bytes(entry.result.arrival.object, 3 * kLineSize);
  if (differences_.has_freed_bytes()) __builtin_prefetch(entry.accesses.pages.data());
}

void TapeFollower::add_applied_segment(const SegmentEntry& entry, bool is_new) {
  end_alignment();
  *end_++ = TapeEvent(entry);
  append_segment(entry);
  const uint64_t cost = kMinHitCost + kHitCostPerLine * TapeDifferences::count_lines(entry);
  (is_new ? costs_.miss_cost : costs_.hit_cost) += cost;
  if (is_new || search_.skipped_count != 0 || !are_schedules_long()) return;
  for (const uint64_t hash : contexts_.back().get_keys()) store_.prefetch_slot(hash);
}

// The last event of the tape is that of `entry`.
inline void TapeFollower::append_segment(const SegmentEntry& entry) {
  const uint64_t hash = AddressHash()(entry.usage.serial_number);
  auto& [context, path_hash_sum] = undo_log_.modify(hashes_);
  path_hash_sum += entry.usage.path_hash;
  ThreadHashes& hashes = undo_log_.modify(thread_hashes_[entry.key.thread]);
  const uint64_t recent_hash = (hashes.recent_segments << 64 / kRecentSegmentCount) + hash;
  const SegmentContext next{{context.segment_hash,
                             context.states[SegmentContext::kLastSegments] + hash -
                                 std::exchange(hashes.last_segment, hash),
                             context.states[SegmentContext::kRecentSegments] + recent_hash -
                                 std::exchange(hashes.recent_segments, recent_hash),
                             context.states[SegmentContext::kAllSegments] + hash},
                            hash,
                            static_cast<uint64_t>(end_ - 1 - begin_)};
  context = next;
  contexts_.push_back(next);
}

void TapeFollower::end_tape() {
  end_alignment();
  *end_++ = {TapeEvent::kEnd, 0, 0};
}

bool TapeFollower::read_word(WordPart part, uint64_t& value) {
  TapeEvent event(TapeEvent::kRead, part, 0);
  value = 0;
  // The bits that are taken from VersionedMemory.
  uint64_t bit_mask = next_ != nullptr ? differences_.get_bit_mask(part) : 0;
  if (const TapeEvent* known = find_observation(event)) {
    value = known->get_value();
  } else if (bit_mask != part.get_value_mask()) {
    apply_writes();
    bit_mask = part.get_value_mask();
  }
  if (bit_mask != 0) {
    uint64_t word = 0;
    const uint8_t* bytes = memory_.read_bytes(part.address - part.address % sizeof word);
    if (bytes == nullptr) return false;
    std::memcpy(&word, bytes, sizeof word);
    value ^= (value ^ word >> 8 * (part.address % sizeof word)) & bit_mask;
  }
  event.set_value(value);
  *end_++ = event;
  return true;
}

bool TapeFollower::write_word(WordPart part, uint64_t value) {
  const TapeEvent event(TapeEvent::kWrite, part, value & part.get_value_mask());
  if (next_ != nullptr) {
    if (const TapeEvent* expected = find_next_mutation(); *expected == event) {
      if (differences_.has_values()) differences_.erase_values(part);
      follow_mutation(expected);
      return true;
    }
    end_alignment();
  }
  apply_writes();
  if (!memory_.permits_host_write(part.address / kPageSize)) return false;
  writer_.apply_write(part, value);
  *end_++ = event;
  return true;
}

bool TapeFollower::verify_line(uint64_t line_address, uint64_t mask) {
  const TapeEvent event(TapeEvent::kCheckedLine, line_address, mask);
  *end_++ = event;
  const TapeEvent* known = find_observation(event);
  return known != nullptr && *known == event && !differences_.may_be_freed(line_address, mask);
}

bool TapeFollower::begin_query(uint64_t query_hash, uint64_t& result) {
  TapeEvent* const query = end_;
  *end_++ = {TapeEvent::kQuery, query_hash, 0};
  query_inputs_ = end_;
  const TapeEvent* known = known_query_ = find_observation(*query);
  if (known != nullptr) {
    bool is_different = false;
    for (; next_->is_query_input(); ++next_) {
      is_different |= differences_.has_values() && differences_.intersects(*next_);
      *end_++ = *next_;
    }
    if (!is_different) {
      query->set_value(result = known->get_value());
      return true;
    }
    end_ = query + 1;
  }
  query_ = query;
  return false;
}

// Without inputs, the result may depend on the state of the host.
void TapeFollower::end_query(uint64_t result) {
  query_->set_value(result);
  if (known_query_ != nullptr && *known_query_ == *query_ &&
      end_[-1].get_kind() == TapeEvent::kHashedRange) {
    differences_.erase_values(AddressRange{end_[-1].get_argument(), end_[-1].get_value()});
  }
  if (std::exchange(query_, nullptr) + 1 == end_) --end_;
}

void TapeFollower::apply_deferred_writes() {
  counters_[kLateWriteCount] +=
      writer_.apply_mutations({std::exchange(first_deferred_, nullptr), end_});
}

void TapeFollower::roll_back(uint64_t position) {
  end_ = begin_ + position;
  first_deferred_ = next_mutation_ = next_ = nullptr;
  alignment_.reset();
  for (CommonPrefix& prefix : common_prefixes_) prefix.size = std::min(prefix.size, position);
  while (!unchanged_prefixes_.empty() && unchanged_prefixes_.back().size >= position) {
    const uint64_t tape_id = unchanged_prefixes_.back().tape_id;
    unchanged_prefixes_.pop_back();
    if (unchanged_prefixes_.empty() || unchanged_prefixes_.back().size < position) {
      unchanged_prefixes_.push_back({tape_id, position});
      break;
    }
  }
  contexts_.clear();
  search_ = {};
  costs_ = {};
}

void TapeFollower::offer_tape() {
  mean_segment_count_ +=
      (static_cast<double>(contexts_.size()) - mean_segment_count_) / kAveragedScheduleCount;
  if (!are_schedules_long()) return;
  const TapeSpan events(begin_, end_);
  const uint64_t avoidable_cost = costs_.hit_cost + costs_.miss_cost + costs_.alignment_cost;
  if (avoidable_cost > kStoredEventCost * events.size() + kStoredContextCost * contexts_.size() ||
      (alignment_ && store_.is_old(alignment_->reference))) {
    end_alignment();
    alignment_.reset();
    const uint64_t store_bytes = kInitialStoreBytes + counters_[kTotalTicks] / kTicksPerStoreByte;
    if (const auto id = store_.add_tape(events, contexts_, store_bytes))
      unchanged_prefixes_.push_back({*id, events.size()});
  }
}

}  // namespace heddle::runtime
