// The memoizing machine may divide a long segment into parts, and then reuses the parts whose
// inputs it knows. A segment becomes divisible after kDivisibleAccessCount accesses without a call
// of the allocator, or after kPartAccessCount in all. Whatever a segment's result would lose by a
// division, it loses from that point on in every executor, so the division changes no record.
#pragma once

#include "runtime/abi/transitions.h"

namespace heddle::runtime {

inline constexpr int64_t kDivisibleAccessCount = 1 << 16;
inline constexpr int64_t kPartAccessCount = 1 << 18;
// Each part has to repeat its searches, so one with this many stored results is longer.
inline constexpr int64_t kManySearchCount = 512;
inline constexpr int64_t kSearchingPartAccessCount = 4 * kPartAccessCount;
inline constexpr int64_t kManyFreeCount = 256;

// The accesses that the segment may still make.
inline int64_t get_total_access_budget() {
  const ControlBlock& block = get_control_block();
  return block.access_budget + block.parts.deferred_budget;
}

// Makes translated code call the host after `access_count` more accesses.
inline void defer_access_budget(int64_t access_count) {
  ControlBlock& block = get_control_block();
  const int64_t total_budget = get_total_access_budget();
  block.access_budget = std::min(access_count, total_budget);
  block.parts.deferred_budget = total_budget - block.access_budget;
}

inline bool has_run_long_without_allocator() {
  return get_control_block().parts.budget_at_allocator_call - get_total_access_budget() >=
         kDivisibleAccessCount;
}

inline bool is_segment_divisible() {
  const SegmentPartState& parts = get_control_block().parts;
  return parts.is_divisible || has_run_long_without_allocator() ||
         parts.initial_budget - get_total_access_budget() >= kPartAccessCount;
}

// Call at the end of a part's budget. Returns whether the part gets another one.
inline bool extend_searching_part() {
  SegmentPartState& parts = get_control_block().parts;
  if (parts.stored_search_count < kManySearchCount) return false;
  parts.stored_search_count = INT64_MIN;
  defer_access_budget(kSearchingPartAccessCount - kPartAccessCount);
  return true;
}

// A call of the allocator after a long computation ends the part. The next computation is then
// divided at the same points, however long this one was. So does the first allocation after a
// container's destruction, so that the next container does not depend on that one.
inline void record_allocator_call(bool is_free) {
  SegmentPartState& parts = get_control_block().parts;
  const bool follows_destruction =
      !is_free && parts.consecutive_free_count >= kManyFreeCount && parts.is_divisible;
  parts.consecutive_free_count = is_free ? parts.consecutive_free_count + 1 : 0;
  if (has_run_long_without_allocator() || parts.continues_computation || follows_destruction)
      [[unlikely]] {
    parts.is_divisible = true;
    parts.continues_computation = false;
    parts.stored_search_count = INT64_MIN;
    if (parts.deferred_budget != 0) defer_access_budget(0);
  }
  parts.budget_at_allocator_call = get_total_access_budget();
}

}  // namespace heddle::runtime
