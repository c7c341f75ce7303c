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
  kRootAccessCount,  // Of the process's first schedule, from the start of the program.
  kMissAccessCount,
  kTotalTicks,
  kRunTicks,
  kRecordTicks,
  kShareTicks,
  kEvictionTicks,
};

inline constexpr std::array kCounterNames{
    "schedule_count",    "step_count",        "hit_count",     "import_count",
    "miss_count",        "eviction_count",

    "root_access_count", "miss_access_count", "total_ticks",   "run_ticks",
    "record_ticks",      "share_ticks",       "eviction_ticks"};
static_assert(kCounterNames.size() == kEvictionTicks + 1);

using Counters = std::array<uint64_t, kCounterNames.size()>;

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
