// Finds races among the accesses of memoized segments, mostly without reading them.
//
// Each thread has a log of its accesses. Those that do not happen before a new access are the ends
// of the other threads' logs, and a sum of hashes identifies them. Consecutive accesses of a thread
// with one vector clock form a batch. Whether a batch conflicts with the unordered accesses is a
// function of the two sums, so it is computed once: by comparing the pairs, or each unordered item
// with the batch's union. Where that gets costly, the batch is compared with the union of the
// unordered accesses, or with PageHistories.
#pragma once

#include <functional>

#include "runtime/host/detect/conflicting_bytes.h"
#include "runtime/host/detect/page_histories.h"
#include "runtime/host/detect/word_access.h"
#include "runtime/host/shadow/segment_accesses.h"
#include "runtime/host/support/result_table.h"

namespace heddle::runtime {

class AccessLog {
 public:
  // Returns whether a race on these granules needs no report, now and in all later schedules.
  using SuspectPredicate = std::function<bool(const PageGranules&)>;

  // `histories` must append to `suspects` too.
  AccessLog(UndoLog& undo_log, const HappensBefore& happens_before, PageHistories& histories,
            std::vector<PageGranules>& suspects, SuspectPredicate is_ignored)
      : undo_log_(undo_log),
        happens_before_(happens_before),
        histories_(histories),
        suspects_(suspects),
        is_ignored_(std::move(is_ignored)) {}

  // `accesses`, and the masks of `access`, must outlive the schedule.
  void add_segment(const Accessor& accessor, const SegmentAccesses& accesses);
  void add_access(const Accessor& accessor, const PageAccess& access);
  void add_access(const Accessor& accessor, WordAccess access);
  // Appends the remaining suspects. Call this before a position of the undo log is marked.
  void finish_batch() {
    if (batch_.size != 0) close_batch();
    if (closed_.size != 0) check_closed_batch();
  }
  void resume_after_rollback() {
    batch_.size = closed_.size = 0;
    comparison_cost_ = 0;
    has_unordered_sum_ = false;
  }
  // Adds all accesses to `histories`.
  void update_histories();

 private:
  // It is assigned as a whole, since the store to one member would wait for a load.
  struct Source {
    enum Kind : uint64_t { kSegment, kAccess, kWord };

    uint64_t value : 61;  // The address of a SegmentAccesses or a PageAccess, or a WordAccess.
    Kind kind : 2;
    uint64_t is_recorded : 1;  // Otherwise later accesses are not compared with it.
  };

  // A range of PageAccess.
  struct IndividualAccesses {
    const PageAccess* begin() const { return others != nullptr ? others : &word; }
    const PageAccess* end() const { return begin() + size; }

    const PageAccess* others;
    size_t size;
    PageAccess word;
  };

  struct Item {
    AccessSignature signature;
    ContentHash hash_sum;  // Of the thread's recorded items up to this one.
    Source source;
    uint32_t time;
    FencedWriteId fenced_write;

    const SegmentAccesses* get_segment() const;  // Null for a single access.
    IndividualAccesses get_individual_accesses() const;
    const BulkAccesses& get_bulk_accesses() const;
    void for_each_part(auto visit) const;
    void add_to_union(ConflictingBytes& bytes) const;
    bool conflicts_with(const ConflictingBytes& bytes) const;
    // Fetches the header, the lists or the masks of a segment. Each stage reads the previous one.
    void prefetch_stage(int stage) const;
  };

  struct ThreadLog {
    struct Counts {
      uint32_t item_count;
      uint32_t last_time;
      uint64_t weight;
    } counts{};
    struct CopiedCounts {
      uint64_t item_count;
      uint64_t weight;
    } copied{};  // Of the items that are in histories_.
    // The items from index 1 on, with room for the open batch. Those beyond `counts` are invalid.
    std::vector<Item> items{Item{}};
    // By a time below `last_time`, the index of the last item up to that time.
    std::vector<uint32_t> indexes_by_time;

    void advance_time(uint32_t time);
  };

  // Consecutive items of the log of `thread`.
  struct Batch {
    ThreadId thread;
    uint32_t size;
    VectorClock clock;
    ContentHash hash_sum;
    uint64_t weight;
    const SegmentAccesses* last_segment;  // Null if there is none.
  };

  // It is checked while the next batch of its thread ends, when its slot of the table has arrived.
  struct ClosedBatch : Batch {
    uint32_t end_index;
    ContentHash unordered_sum;
    ContentHash key;
  };

  // Some items of another thread.
  struct Range {
    const Item* items;  // Its log.
    uint32_t begin;
    uint32_t end;
    ContentHash key;  // With the closed batch.
  };

  // A Range that is not known to pass, with the end of its part of `candidates_`.
  struct Block {
    Range range;
    size_t candidate_end;
  };

  // The unordered accesses of the last batch that was not known to pass.
  struct UnorderedAccesses {
    ContentHash hash_sum;
    uint64_t comparison_cost;  // Of all batches since `hash_sum` has changed.
    uint64_t next_union_cost;  // The value of `comparison_cost` at which a union may pay.
    bool has_union;
  };

  Item& add_item(const Accessor& accessor, const ContentHash& hash, uint64_t weight);
  void start_batch(ThreadId thread);
  void close_batch();
  void check_closed_batch();
  void for_each_unordered_range(const Batch& batch, auto visit) const;
  // Returns false if the batch may conflict, or if no union is worth its cost.
  bool passes_union(std::span<const Item> batch);
  bool build_union();
  // These two return false if the comparisons have become more costly than the use of histories_.
  bool compare_with_ranges(std::span<const Item> batch);
  bool compare_with_candidates(std::span<const Item> batch, uint64_t max_cost);
  void collect_candidates(std::span<const Item> batch);
  bool has_passed(const Range& range);
  void record_passed_range(const Range& range);
  Range make_range(const Item* items, uint32_t begin, uint32_t end) const;
  void divide_range(const Range& range);
  void compare_items(const Item& item, const Item& earlier);
  void compare_access(const PageAccess& access, const PageAccess& other);
  void compare_access(const PageAccess& access, const BulkAccesses& others);
  void compare_bulk_accesses(const BulkAccesses& left, const BulkAccesses& right);
  // Returns a count that stays the same while all checks pass for a reason that can be remembered.
  uint64_t count_failures();

  UndoLog& undo_log_;
  const HappensBefore& happens_before_;
  PageHistories& histories_;
  std::vector<PageGranules>& suspects_;
  const SuspectPredicate is_ignored_;
  std::array<ThreadLog, kMaxThreadCount> logs_;
  ThreadId thread_limit_ = 0;  // Of all schedules so far.
  Batch batch_{};              // The last items.
  ClosedBatch closed_{};
  // Of the accesses that are unordered with `batch_`. It lasts while the thread and its clock do.
  ContentHash unordered_sum_{};
  bool has_unordered_sum_ = false;
  // During compare_with_ranges.
  std::vector<Range> ranges_;
  std::vector<Block> blocks_;
  std::vector<const Item*> candidates_;  // Those whose signatures conflict with the batch.
  ConflictingBytes batch_union_;
  UnorderedAccesses unordered_{};
  ConflictingBytes unordered_union_;
  uint64_t comparison_cost_ = 0;        // As a weight, since the last rollback or update_histories.
  uint64_t fenced_conflict_count_ = 0;  // As in PageHistories.
  ResultTable passed_checks_;           // By the hashes of both sides.
};

}  // namespace heddle::runtime
