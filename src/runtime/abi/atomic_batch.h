// What the guest and the host share of the batches of a long test; see
// host/scheduler/atomic_batches.h.
#pragma once

#include <cstdint>

namespace heddle::runtime {

// The guest yields after this many operations in a row that change nothing.
inline constexpr uint32_t kMaxBatchedPollCount = 8;

struct AtomicBatch {
  // Whether the next `count` operations run without a yield.
  bool has_capacity(uint32_t count) const {
    return operation_count + count <= max_operation_count &&
           poll_count + count <= kMaxBatchedPollCount;
  }

  uint32_t max_operation_count;  // 0 unless the step is a batch.
  uint32_t operation_count;
  uint32_t poll_count;
  bool has_change;
};

}  // namespace heddle::runtime
