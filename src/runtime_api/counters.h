// What a memoizing process has done since its start, and how long each phase took.
#pragma once

#include <array>
#include <cstdint>

namespace heddle::runtime_api {

// Ticks are those of the time stamp counter. Accesses are the instrumented ones, which measure the
// program's work independently of the executor.
enum Counter {
  kScheduleCount,
  kStepCount,
  kHitCount,
  kImportCount,
  kMissCount,
  kEvictionCount,
  kRunAheadCount,  // Schedules that were started ahead of their request.
  kRunAheadUseCount,
  kPredictedCount,  // Schedules whose prediction was confirmed.
  kFollowedCount,   // Hits that an earlier schedule's tape has supplied.
  kLateWriteCount,  // Those of them whose writes were applied after all.
  kFusedStepCount,
  kFailedSpeculationCount,
  kPartCount,        // Of divided segments, without each one's first part.
  kRootAccessCount,  // Of the process's first schedule, from the start of the program.
  kMissAccessCount,
  kTotalTicks,
  kPredictionTicks,
  kAlignmentTicks,
  kRunTicks,
  kRecordTicks,
  kShareTicks,
  kEvictionTicks,
};

using Counters = std::array<uint64_t, kEvictionTicks + 1>;

// Adds its lifetime to `tick_count`.
class PhaseTimer {
 public:
  explicit PhaseTimer(uint64_t& tick_count) : tick_count_(tick_count) {}
  PhaseTimer(const PhaseTimer&) = delete;
  ~PhaseTimer() { tick_count_ += get_elapsed_ticks(); }

  uint64_t get_elapsed_ticks() const { return __builtin_ia32_rdtsc() - start_ticks_; }

 private:
  uint64_t& tick_count_;
  const uint64_t start_ticks_ = __builtin_ia32_rdtsc();
};

}  // namespace heddle::runtime_api
