// Replaces the runs that recur in sequences of operations by one composite operation each.
//
// The operations' hashes decide where a run ends, so a change of a sequence leaves the other runs
// as they are. Runs of one level form the longer runs of the next.
#pragma once

#include <algorithm>
#include <bit>
#include <deque>
#include <span>
#include <vector>

#include "runtime/host/support/content_hash.h"
#include "runtime/host/support/host_allocator.h"

namespace heddle::runtime {

template <typename Composite>
class RunCache {
 public:
  // Appends the operation with the caller's `index` to the sequence. `hash` must identify its
  // effect. Only one for which `can_end_run` holds counts towards the length of a run.
  void add_operation(uint32_t index, const ContentHash& hash, bool can_end_run) {
    if (open_run_.size == 0) open_run_.begin = index;
    open_run_.hash = chain_hashes(open_run_.hash, hash);
    open_run_.end = index + 1;
    open_run_.size += can_end_run || open_run_.size == 0 ? 1 : 0;
    const int zero_count = can_end_run ? std::countr_zero(hash.high) : 0;
    if (zero_count >= kRunSizeLog || open_run_.size == kMaxRunSize) {
      open_run_.level = std::max(zero_count - kRunSizeLog, 0) / kLevelSizeLog;
      end_run();
    }
  }

  // Empties the sequence, and covers it in its order by calls of apply_operations(begin, end) for a
  // range of indexes and of apply_composite(composite). compose(begin, end) returns a Composite.
  void apply_sequence(auto apply_operations, auto compose, auto apply_composite) {
    if (open_run_.size != 0) end_run();
    const auto try_composite = [&](std::span<const Run> runs) {
      const Composite* composite = find_composite(runs, compose);
      if (composite != nullptr) apply_composite(*composite);
      return composite != nullptr;
    };
    apply_runs(runs_, kLevelCount - 1, apply_operations, try_composite);
    runs_.clear();
  }

  // Destroys the composites.
  void clear() {
    if (!composites_.empty()) std::fill_n(slots_, kSlotCount, Slot{});
    composites_.clear();
  }

 private:
  // The mean length of the shortest runs, and the mean number of runs in one of the next level.
  static constexpr int kRunSizeLog = 4;
  static constexpr int kLevelSizeLog = 3;
  static constexpr int kLevelCount = 3;
  static constexpr uint32_t kMinRunSize = 4;
  static constexpr uint32_t kMaxRunSize = 128;
  // Composing a run costs about as much as applying it three times.
  static constexpr uint64_t kMinUseCount = 4;
  static constexpr uint64_t kSlotCount = 1 << 17;

  struct Run {
    ContentHash hash;
    uint32_t begin;
    uint32_t end;
    uint32_t size;
    int level;  // The highest one whose run ends here.
  };

  struct Slot {
    ContentHash hash;
    const Composite* composite;
    uint64_t use_count;
  };

  void end_run() {
    if (open_run_.size >= kMinRunSize) __builtin_prefetch(&slots_[open_run_.hash.low % kSlotCount]);
    runs_.push_back(open_run_);
    open_run_ = {};
  }

  const Composite* find_composite(std::span<const Run> runs, auto compose) {
    if (runs.size() == 1 && runs.front().size < kMinRunSize) return nullptr;
    ContentHash hash = runs.front().hash;
    for (const Run& run : runs.subspan(1)) hash = chain_hashes(hash, run.hash);
    Slot& slot = slots_[hash.low % kSlotCount];
    if (slot.hash != hash) slot = {hash};
    if (++slot.use_count == kMinUseCount) {
      slot.composite = &composites_.emplace_back(compose(runs.front().begin, runs.back().end));
    }
    return slot.composite;
  }

  void apply_runs(std::span<const Run> runs, int level, auto& apply_operations,
                  auto& try_composite) {
    while (!runs.empty()) {
      size_t count = 1;
      while (count < runs.size() && runs[count - 1].level < level) ++count;
      const std::span<const Run> group = runs.first(count);
      runs = runs.subspan(count);
      if (try_composite(group)) continue;
      if (count == 1) {
        apply_operations(group.front().begin, group.front().end);
        continue;
      }
      int inner_level = 0;
      for (const Run& run : group.first(count - 1)) inner_level = std::max(inner_level, run.level);
      apply_runs(group, inner_level, apply_operations, try_composite);
    }
  }

  std::vector<Run> runs_;
  Run open_run_{};
  std::deque<Composite> composites_;
  Slot* const slots_ = reinterpret_cast<Slot*>(reserve_huge_page_memory(kSlotCount * sizeof(Slot)));
};

}  // namespace heddle::runtime
