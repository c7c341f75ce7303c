// Decides from measured costs whether memoization pays, and when to check it with a replay.
#pragma once

#include <algorithm>
#include <cstdint>

namespace heddle {

inline constexpr const char* kFasterReplayCause = "replay is faster";

// All figures count from the executor's start, so one costly subtree cannot outweigh earlier gains.
struct MemoizationCosts {
  uint64_t memoized_count = 0;
  uint64_t fallback_count = 0;  // Schedules that memoization passed on to replay.
  uint64_t check_count = 0;     // Memoized schedules that were sampled for a replay.
  double memoizing_cpu_seconds = 0;
  double replay_cpu_seconds = 0;  // Of one schedule.
  bool compares_cpu_times = true;

  bool is_replay_faster() const {
    constexpr uint64_t kMinFallbackCount = 32;
    constexpr uint64_t kMaxFallbacksPerSuccess = 20;
    constexpr double kMinWarmUpCpuSeconds = 0.5;
    constexpr double kWarmUpReplayCount = 50;

    const double saved_seconds = static_cast<double>(memoized_count) * replay_cpu_seconds;
    const double warm_up_seconds =
        std::max(kMinWarmUpCpuSeconds, kWarmUpReplayCount * replay_cpu_seconds);
    return fallback_count >= kMinFallbackCount + kMaxFallbacksPerSuccess * memoized_count ||
           (compares_cpu_times && memoizing_cpu_seconds > saved_seconds + warm_up_seconds);
  }

  bool is_check_due() const {
    constexpr double kCheckCpuShare = 0.02;
    return static_cast<double>(check_count + 1) * replay_cpu_seconds <=
           kCheckCpuShare * memoizing_cpu_seconds;
  }
};

}  // namespace heddle
