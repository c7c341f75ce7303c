// Records the tape of the current schedule, and answers from an earlier tape while the two agree.
// docs/contributors/executors.md has the argument that this is exact.
//
// The schedule is *aligned* while it has a position on an earlier tape, its reference, and knows
// the TapeDifferences from that position. The reference's next segment then applies unless it reads
// a differing byte, and its writes are deferred until something needs guest memory.
#pragma once

#include "runtime/host/machine/memo/segment_cache.h"
#include "runtime/host/machine/tape/tape_comparison.h"
#include "runtime/host/machine/tape/tape_differences.h"
#include "runtime/host/machine/tape/tape_store.h"
#include "runtime/host/machine/tape/tape_writer.h"
#include "runtime_api/counters.h"

namespace heddle::runtime {

class TapeFollower {
 public:
  TapeFollower(VersionedMemory& memory, const SegmentCache& cache, InternTable<RegionImage>& images,
               FreedMemory& freed_memory, UndoLog& undo_log, runtime_api::Counters& counters,
               uint64_t max_store_bytes)
      : memory_(memory),
        cache_(cache),
        freed_memory_(freed_memory),
        undo_log_(undo_log),
        counters_(counters),
        store_(max_store_bytes),
        writer_(memory, images) {}

  // Brings VersionedMemory up to date. Only this class may use that while writes are deferred.
  void apply_writes() {
    if (first_deferred_ != nullptr) apply_deferred_writes();
  }

  // Returns the reference's next segment if it applies to `key` and guest memory. If so, call
  // add_followed_segment before the next mutation.
  SegmentEntry* find_segment(const SegmentKey& key);
  // Returns whether its accesses are known to touch no freed byte.
  bool add_followed_segment(const SegmentEntry& entry);
  // For any other segment. Unless it is new, call find_reference once its writes are in
  // VersionedMemory.
  void add_applied_segment(const SegmentEntry& entry, bool is_new);
  void find_reference();
  // For a segment that leaves guest memory in an undefined state.
  void end_tape();

  // These two handle the usual call, which is the reference's next event, and else return false.
  bool follow_read(WordPart part, uint64_t& value) {
    if (next_ == nullptr || !next_->has_kind_and_argument_of({TapeEvent::kRead, part, 0}) ||
        differences_.may_differ(part)) {
      return false;
    }
    value = next_->get_value();
    *end_++ = *next_++;
    return true;
  }
  bool follow_write(WordPart part, uint64_t value) {
    if (next_ == nullptr || differences_.may_differ(part) ||
        *next_ != TapeEvent(TapeEvent::kWrite, part, value & part.get_value_mask())) {
      return false;
    }
    follow_mutation(next_);
    return true;
  }
  // These two return false if the page is not mapped, or the host may not write to it.
  bool read_word(WordPart part, uint64_t& value);
  bool write_word(WordPart part, uint64_t value);
  // Returns whether the bytes `mask` of a line are known not to be freed. If not, the caller must
  // check them.
  bool verify_line(uint64_t line_address, uint64_t mask);

  // As in GuestMemory.
  bool begin_query(uint64_t query_hash, uint64_t& result);
  void add_query_input(const TapeEvent& input) {
    if (query_ != nullptr) *end_++ = input;
  }
  void end_query(uint64_t result);
  // Of the query that has just ended.
  TapeSpan get_query_inputs() const { return {std::min(query_inputs_, end_), end_}; }

  // Returns a target for roll_back, which must accompany those of VersionedMemory and the undo log.
  uint64_t mark_position() {
    apply_writes();
    return end_ - begin_;
  }
  void roll_back(uint64_t position);
  // Of the multiset of the current tape's segments. An eviction of them mostly does not change it.
  uint64_t get_segments_hash() const { return hashes_.path_hash_sum; }
  // Call at the end of a schedule whose accesses to freed bytes are all watched.
  void offer_tape();
  // Call this at position 0, before entries are evicted.
  void prepare_eviction() {
    writer_.forget_runs();
    freed_memory_.forget_runs();
  }
  uint64_t get_size_bytes() const { return store_.get_size_bytes(); }

 private:
  static constexpr double kMinMeanSegmentCount = 64;

  struct ThreadHashes {
    uint64_t last_segment;
    uint64_t recent_segments;
  };

  // The current tape starts with `size` events of a stored one.
  struct CommonPrefix {
    uint64_t tape_id;
    uint64_t size;
  };

  // The last point at which differences_ held.
  struct Alignment {
    TapeStore::Position reference;  // `event` is the next one.
    const TapeEvent* own_event;
  };

  void apply_deferred_writes();
  const TapeEvent* find_next_mutation() const;
  // Returns the reference's next observation with the kind and argument of `event`, or null.
  const TapeEvent* find_observation(const TapeEvent& event);
  void follow_mutation(const TapeEvent* event) {
    if (first_deferred_ == nullptr) first_deferred_ = end_;
    *end_++ = *event;
    next_mutation_ = next_ = event + 1;
    alignment_->own_event = end_;
  }
  void end_alignment();
  void append_segment(const SegmentEntry& entry);
  void prefetch_segments();

  // The entries of short schedules stay in the CPU's cache, so their hits cost less than
  // alignments.
  bool are_schedules_long() const { return mean_segment_count_ >= kMinMeanSegmentCount; }

  // In tape_alignment.cpp.
  bool search_references();
  std::optional<TapeStore::Position> search_last_reference() const;
  // `position` has the last segment of the current tape.
  bool try_reference(TapeStore::Position position, uint64_t max_cost);
  CommonPrefix& get_common_prefix(uint64_t tape_id);
  bool try_indexed_reference(uint64_t hash, uint64_t gain_divisor);

  VersionedMemory& memory_;
  const SegmentCache& cache_;
  FreedMemory& freed_memory_;
  UndoLog& undo_log_;
  runtime_api::Counters& counters_;
  TapeStore store_;
  TapeWriter writer_;
  TapeComparison comparison_;
  TapeDifferences differences_{memory_};

  // The current tape.
  TapeEvent* const begin_ = reinterpret_cast<TapeEvent*>(reserve_growing_memory(256 * kGibibyte));
  TapeEvent* end_ = begin_;
  const TapeEvent* first_deferred_ = nullptr;  // Null if no write is deferred.
  TapeEvent* query_ = nullptr;                 // Until end_query.
  TapeEvent* query_inputs_ = begin_;
  const TapeEvent* known_query_ = nullptr;  // The same query on the reference, or null.
  struct Hashes {
    SegmentContext context;  // Of the last segment.
    uint64_t path_hash_sum;
  } hashes_{};
  std::array<ThreadHashes, kMaxThreadCount> thread_hashes_{};
  std::vector<SegmentContext> contexts_;  // Since the last rollback.

  // These two are null unless the schedule is aligned. The first follows the last common mutation,
  // and the second the last common observation after that.
  const TapeEvent* next_mutation_ = nullptr;
  const TapeEvent* next_ = nullptr;
  std::optional<Alignment> alignment_;
  std::array<CommonPrefix, 16> common_prefixes_{};  // By a hash of the ID.
  // Each element holds for the tapes from its ID on. Both members ascend.
  std::vector<CommonPrefix> unchanged_prefixes_;
  bool touches_differences_ = false;  // Whether the result of find_segment may.
  // The reference's next segments, whose entries are being fetched.
  const TapeEvent* last_prefetched_ = nullptr;
  std::array<const TapeEvent*, 2> prefetched_{};  // The last ones, in a ring.
  uint64_t prefetch_count_ = 0;
  // After many failed searches for a reference, the next ones are skipped.
  struct Search {
    uint32_t failure_count;
    uint32_t skipped_count;
  } search_{};

  // A moving average over the executed schedules, each from its rollback on. The initial value
  // lasts for over a thousand.
  double mean_segment_count_ = 256 * kMinMeanSegmentCount;

  // Since the last rollback, in the unit of TapeDifferences::count_lines.
  struct Costs {
    uint64_t hit_cost;   // Of the hits that followed no tape.
    uint64_t miss_cost;  // What those segments would cost as such hits.
    uint64_t alignment_cost;
    uint64_t rejected_cost;  // The limit of the last attempt, if that has failed.
  } costs_{};
};

}  // namespace heddle::runtime
