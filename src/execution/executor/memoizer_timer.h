// Divides the CPU time of a memoizing process among its parts, in proportion to its tick counters.
#pragma once

#include <algorithm>
#include <span>

#include "runtime_api/counters.h"
#include "search/schedule/activity.h"

namespace heddle {

class MemoizerTimer {
 public:
  // Both arguments are cumulative, but `counters` start again with each process and need not be
  // valid.
  void add_batch(std::span<const uint64_t> counters, double cpu_seconds) {
    using enum runtime_api::Counter;
    if (counters.size() != previous_counters_.size()) return;
    if (counters[kTotalTicks] < previous_counters_[kTotalTicks]) previous_counters_ = {};
    const auto get_ticks = [&](runtime_api::Counter counter) {
      return static_cast<double>(counters[counter] - previous_counters_[counter]);
    };
    const double time_us = std::max(0.0, 1e6 * (cpu_seconds - previous_cpu_seconds_));
    double remaining_us = time_us;
    const auto add_part = [&](Activity activity, double ticks) {
      const double part_us = std::min(remaining_us, time_us * ticks / (get_ticks(kTotalTicks) + 1));
      times_.add_time(activity, static_cast<uint64_t>(part_us));
      remaining_us -= part_us;
    };
    add_part(Activity::kNewWork, get_ticks(kRunTicks));
    add_part(Activity::kRecording, get_ticks(kRecordTicks));
    add_part(Activity::kCacheMaintenance, get_ticks(kShareTicks) + get_ticks(kEvictionTicks));
    times_.add_time(Activity::kCachedWork, static_cast<uint64_t>(remaining_us));
    std::ranges::copy(counters, previous_counters_.begin());
    previous_cpu_seconds_ = cpu_seconds;
  }

  const ActivityTimes& get_times() const { return times_; }

 private:
  runtime_api::Counters previous_counters_{};
  double previous_cpu_seconds_ = 0;
  ActivityTimes times_;
};

}  // namespace heddle
