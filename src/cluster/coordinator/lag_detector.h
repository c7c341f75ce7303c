#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <utility>

namespace heddle {

// Decides whether this coordinator is slow, from the delays of a periodic round trip to the
// metadata store. They include the lag of its event loop and of its network.
class LagDetector {
 public:
  void record_delay(int64_t delay_ms, int64_t now_ms) {
    if (delay_ms < kMinDelayMs) return;
    while (!delays_.empty() && delays_.front().first <= now_ms - kWindowMs) delays_.pop_front();
    delays_.emplace_back(now_ms, std::min(delay_ms, kMaxDelayMs));
    int64_t total_ms = 0;
    for (const auto& [time_ms, counted_ms] : delays_) total_ms += counted_ms;
    if (total_ms >= kMaxTotalDelayMs) recovery_time_ms_ = now_ms + kRecoveryMs;
  }

  bool is_slow(int64_t now_ms) const { return now_ms < recovery_time_ms_; }

 private:
  static constexpr int64_t kMinDelayMs = 150;
  static constexpr int64_t kWindowMs = 6'000;
  static constexpr int64_t kMaxTotalDelayMs = 2'000;
  // One pause or clock jump, however long, does not make a coordinator slow.
  static constexpr int64_t kMaxDelayMs = kMaxTotalDelayMs * 3 / 4;
  // A coordinator is often faster without partitions. This limits how often they move.
  static constexpr int64_t kRecoveryMs = 30'000;

  std::deque<std::pair<int64_t, int64_t>> delays_;  // The time of each, and its counted length.
  int64_t recovery_time_ms_ = INT64_MIN;
};

}  // namespace heddle
