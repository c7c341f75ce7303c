// For an executor that computes a batch of results and then finishes each, which can take another
// run. Results that do not fit the time budget are discarded, so the batch size follows the number
// that fit.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "base/error.h"

namespace heddle {

class BatchLimiter {
 public:
  size_t limit_batch_size(size_t prefix_count) const {
    return std::min(prefix_count, max_batch_size_);
  }

  // Calls `finish_result(index, is_within_budget)` for each index below `result_count` until it
  // returns false, and returns the number of finished results. Index 0 must be finished.
  size_t finish_results(size_t result_count, uint32_t time_budget_ms, const auto& finish_result) {
    using Clock = std::chrono::steady_clock;
    const auto deadline = Clock::now() + std::chrono::milliseconds(time_budget_ms);
    size_t index = 0;
    const auto is_within_budget = [&] { return index == 0 || Clock::now() < deadline; };
    try {
      while (index < result_count && finish_result(index, is_within_budget)) ++index;
    } catch (const Error&) {
      // A failure throws only for the first prefix, so the caller knows which schedule failed.
      if (index == 0) throw;
    }
    if (index < result_count || index == max_batch_size_) max_batch_size_ = 2 * index;
    return index;
  }

 private:
  size_t max_batch_size_ = SIZE_MAX;
};

}  // namespace heddle
