// The Machine that runs a segment only if it has not seen its inputs before.
// docs/contributors/executors.md has the argument that this is exact.
#pragma once

#include "runtime/host/machine/memo/cache_limits.h"
#include "runtime/host/machine/memo/division_policy.h"
#include "runtime/host/machine/memo/fusion_runner.h"
#include "runtime/host/machine/memo/region_filter.h"
#include "runtime/host/machine/memo/segment_cache.h"
#include "runtime/host/machine/memo/segment_recorder.h"
#include "runtime/host/machine/memo/shared_segment_cache.h"
#include "runtime/host/machine/memo/versioned_process_pages.h"
#include "runtime/host/machine/memo/watched_access_cache.h"
#include "runtime/host/machine/native/native_machine.h"
#include "runtime/host/machine/tape/tape_follower.h"
#include "runtime/host/x86/translator.h"
#include "runtime_api/counters.h"

namespace heddle::runtime {

class MemoizingMachine final : public Machine {
 public:
  struct Position {
    uint64_t memory_position;
    uint64_t tape_position;
  };

  struct LastSegment {
    SegmentEntry* entry;                 // Null if the segment did not run.
    ProtectionChange protection_change;  // By its request.
  };

  MemoizingMachine(NativeMachine& native_machine, runtime_api::Counters& counters,
                   uint64_t memory_budget_bytes)
      : native_machine_(native_machine), counters_(counters), limits_(memory_budget_bytes) {}

  // Until this call all work goes to the native machine. The state at the call is position 0.
  void take_snapshot(Detector& detector, UndoLog& undo_log);

  const SegmentResult& run_segment(ThreadId thread, const Context& context, Word reply) override;
  // Unless `plan` is null, run_segment runs its steps, and needs FusionRunner::hash_plan as
  // `reply`.
  void set_fusion_plan(const FusionPlan* plan) { fusion_plan_ = plan; }
  bool read_word(uint64_t address, uint32_t size, Word& value) override {
    uint64_t word = 0;
    if (!can_follow_word(address, size) || !follower_->follow_read({address, size}, word)) {
      return read_parts(address, size, value);
    }
    value = word;
    return true;
  }
  bool write_word(const WordWrite& write) override {
    return (can_follow_word(write.address, write.size) &&
            follower_->follow_write({write.address, write.size},
                                    static_cast<uint64_t>(write.value))) ||
           write_parts(write);
  }
  PageProtection get_protection(uint64_t page) const override {
    return (has_snapshot_ ? memory_.get_protections() : native_machine_.get_protections())
        .get_value(page);
  }
  uint64_t hash_unreadable_pages() const override;
  void load_memory(AddressRange range) override;
  void prepare_thread(ThreadId thread) override { native_machine_.prepare_thread(thread); }
  SwitchableMemory& get_switchable_memory() override;
  bool has_forked() const { return process_pages_.has_forked(); }
  void record_query_input(AddressRange range) override;
  void record_return_addresses(std::span<const uint64_t> stack_pointers) override;
  bool verify_host_access(const PageAccess& access) override;
  void record_hashed_input(AddressRange range) override;
  bool begin_query(uint64_t query_hash, uint64_t& result) override;
  void end_query(uint64_t result) override;
  // Of the query that has just ended, which was not within a segment.
  TapeSpan get_query_inputs() const { return follower_->get_query_inputs(); }

  const LastSegment& get_last_segment() const { return last_segment_; }
  void for_each_entry(auto visit) { cache_.for_each_entry(visit); }

  // Call these two between steps, together with those of the undo log.
  Position mark_position();
  void roll_back(Position position);
  // Call at the end of a schedule in which the race filter has suspected only watched granules.
  void offer_tape() {
    if (!has_forked()) follower_->offer_tape();
  }
  uint64_t get_segments_hash() const { return follower_->get_segments_hash(); }

  uint64_t get_miss_tick_count() const {
    return counters_[runtime_api::kRunTicks] + counters_[runtime_api::kRecordTicks];
  }
  uint64_t get_kept_tick_count() const { return cache_.get_kept_tick_count(); }
  // A miss that is likely to raise get_miss_tick_count above `tick_count` then ends the schedule
  // with kNeedsReplay.
  void limit_misses(uint64_t tick_count) { max_miss_tick_count_ = tick_count; }

  uint64_t get_cache_limit_bytes() const;
  bool is_cache_full() {
    return get_cache_bytes() > get_cache_limit_bytes() || is_cache_overflowing();
  }
  // The part of the cache's memory that other tables use, outside the host's heap.
  void set_external_bytes(uint64_t size_bytes) { external_bytes_ = size_bytes; }
  // Requires position 0.
  void shrink_cache(const SegmentCache::EvictionHandler& handle_eviction);
  // Call at position 0 before granules are watched. Native code, which lists the watched accesses,
  // cannot stop at the end of a part.
  void forget_parts();

 private:
  // The segments that start at one position in one thread's code.
  struct Site {
    uint64_t miss_tick_count = 0;  // Of the last miss.
    DivisionPolicy division;
  };

  struct CurrentSegment {
    Site* site;
    uint64_t initial_miss_tick_count;
    uint64_t initial_miss_access_count;
    uint64_t part_count;     // So far.
    uint64_t access_count;   // Of those parts.
    PageRange exempt_pages;  // It ignores their protection.
  };

  // The tape has only the calls between segments.
  bool is_taping() const { return has_snapshot_ && !is_in_segment_; }

  bool can_follow_word(uint64_t address, uint32_t size) const {
    return is_taping() && address % sizeof(uint64_t) + size - 1 < sizeof(uint64_t) &&
           kGuestMemory.contains(address) &&
           memory_.get_protections().get_value(address / kPageSize) == PageProtection::kReadWrite;
  }
  bool read_parts(uint64_t address, uint32_t size, Word& value);
  bool write_parts(const WordWrite& write);

  // While fused steps run, the inputs of a query are inputs of their segment.
  void mark_query_input(AddressRange range) const;
  // A segment that is not divided has one part.
  const SegmentResult& run_part(const SegmentKey& key);
  // Returns a result that ends the schedule at `context`.
  const SegmentResult& request_replay(const char* reason, const Context& context);
  SegmentEntry* find_entry(const SegmentKey& key);
  SegmentEntry& record_segment(const SegmentKey& key);
  // These two bring memory and the tape to the end of `entry`, and return its result. If the
  // segment has just run, `position` precedes its writes.
  const SegmentResult& follow_entry(SegmentEntry& entry);
  const SegmentResult& apply_entry(const SegmentEntry& entry, std::optional<uint64_t> position);
  // Memory must be as it is before the segment.
  const SegmentResult& add_watched_accesses(const SegmentEntry& entry);
  bool read_part(WordPart part, uint64_t& value);
  const SegmentResult& simulate_system_call(const SegmentResult& result);
  void protect_pages(PageRange pages, PageProtection protection);
  uint64_t get_cache_bytes();
  // Resident memory that evicted entries have left.
  uint64_t get_free_bytes();
  bool is_cache_overflowing();

  NativeMachine& native_machine_;
  runtime_api::Counters& counters_;
  const CacheLimits limits_;
  bool has_snapshot_ = false;
  bool is_in_segment_ = false;
  const GranuleSet* watched_granules_ = nullptr;
  VersionedMemory memory_;
  VersionedProcessPages process_pages_{memory_, native_machine_.get_switchable_memory()};
  RegionFilter protected_regions_;  // Of all schedules so far.
  SegmentParts parts_;
  SegmentRecorder recorder_{memory_, parts_};
  SegmentCache cache_;
  SharedSegmentCache shared_cache_{memory_, parts_};
  std::optional<WatchedAccessCache> watched_accesses_;
  std::optional<TapeFollower> follower_;
  std::optional<FusionRunner> fusion_runner_;
  const FusionPlan* fusion_plan_ = nullptr;
  Translator translator_;
  AccessCollector segment_collector_;
  SegmentResult edited_result_;
  bool has_parts_ = false;        // Whether a cached entry may end with Service::kEndPart.
  PageRange exempt_pages_;        // The next segment ignores their protection.
  std::array<Site, 4096> sites_;  // By a hash of the position.
  CurrentSegment segment_{};
  LastSegment last_segment_{};
  uint64_t external_bytes_ = 0;
  uint64_t max_miss_tick_count_ = UINT64_MAX;
  uint64_t fixed_host_bytes_ = 0;
};

}  // namespace heddle::runtime
