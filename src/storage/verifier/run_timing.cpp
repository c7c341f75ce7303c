#include "storage/verifier/run_timing.h"

#include <algorithm>
#include <set>
#include <utility>

namespace heddle {
namespace {

constexpr int64_t kMaxIntervalCount = 128;
constexpr size_t kMaxLastCoreCount = 5;
// About the year 3000. A chunk with larger figures comes from a broken clock.
constexpr int64_t kMaxUnixTimeMs = int64_t{1} << 45;

bool is_valid_timing(const ChunkTiming& timing) {
  const auto is_short = [](uint64_t time_us) { return time_us / 1000 <= kMaxUnixTimeMs; };
  return timing.end_unix_time_ms > 0 && timing.end_unix_time_ms <= kMaxUnixTimeMs &&
         std::ranges::all_of(timing.times.times_us, is_short);
}

PhaseTiming summarize_phase(std::vector<int64_t> times_ms) {
  std::ranges::sort(times_ms);
  const auto get_percentile = [&](size_t percent) {
    return times_ms[(times_ms.size() * percent + 99) / 100 - 1];
  };
  return {static_cast<uint32_t>(times_ms.size()), get_percentile(50), get_percentile(90),
          times_ms.back()};
}

}  // namespace

// A chunk does not say when its core waited, so the waiting is taken to precede the execution.
void RunTimingBuilder::add_chunk(const ChunkHeader& header) {
  const ChunkTiming& timing = header.statistics.timing;
  if (!is_valid_timing(timing)) return;
  const int64_t end_ms = timing.end_unix_time_ms;
  const auto go_back = [&](uint64_t time_us) {
    return std::max<int64_t>(0, end_ms - static_cast<int64_t>(time_us / 1000));
  };
  const int64_t execution_start_ms = go_back(timing.times.get_total_us(is_execution));
  const int64_t start_ms = go_back(timing.times.get_total_us());
  extend_intervals(start_ms, end_ms);
  for (const Activity activity : ActivityTimes::list_activities()) {
    const uint64_t time_us = timing.times.get_time_us(activity);
    is_execution(activity) ? spread_time(activity, time_us, execution_start_ms, end_ms)
                           : spread_time(activity, time_us, start_ms, execution_start_ms);
  }
  // A check carries its slot's time since the previous chunk, but belongs to no phase.
  if (timing.is_check) return;

  const auto [entry, is_new] = cores_.try_emplace({timing.worker_name, timing.slot_index});
  CoreTiming& core = entry->second.timing;
  if (is_new) core = {timing.worker_name, timing.slot_index, execution_start_ms};
  core.start_ms = std::min(core.start_ms, execution_start_ms);
  if (end_ms >= core.end_ms) {
    core.end_ms = end_ms;
    core.last_program_index = header.scope.program_index;
  }
  core.times.add_times(timing.times);
  if (header.scope.kind == ChunkKind::kCoverage) {
    int64_t& pass_end_ms = entry->second.pass_end_times_ms[header.scope.pass];
    pass_end_ms = std::max(pass_end_ms, end_ms);
  }
}

void RunTimingBuilder::extend_intervals(int64_t start_ms, int64_t end_ms) {
  intervals_.try_emplace(start_ms / interval_ms_);
  intervals_.try_emplace(end_ms / interval_ms_);
  while (intervals_.rbegin()->first - intervals_.begin()->first >= kMaxIntervalCount) {
    interval_ms_ *= 2;
    for (const auto& [index, times] : std::exchange(intervals_, {}))
      intervals_[index / 2].add_times(times);
  }
}

void RunTimingBuilder::spread_time(Activity activity, uint64_t time_us, int64_t start_ms,
                                   int64_t end_ms) {
  while (time_us > 0) {
    const int64_t index = start_ms / interval_ms_;
    const int64_t next_ms = (index + 1) * interval_ms_;
    const uint64_t part_us =
        next_ms >= end_ms ? time_us : time_us / (end_ms - start_ms) * (next_ms - start_ms);
    intervals_[index].add_time(activity, part_us);
    time_us -= part_us;
    start_ms = next_ms;
  }
}

RunTiming RunTimingBuilder::build_timing() const {
  if (cores_.empty()) return {};
  std::set<std::string_view> worker_names;
  std::vector<int64_t> start_times_ms;
  std::vector<int64_t> end_times_ms;
  std::map<uint32_t, std::vector<int64_t>> pass_end_times_ms;
  std::vector<const CoreTiming*> cores;
  for (const auto& [key, core] : cores_) {
    worker_names.insert(key.first);
    start_times_ms.push_back(core.timing.start_ms);
    end_times_ms.push_back(core.timing.end_ms);
    for (const auto& [pass, end_ms] : core.pass_end_times_ms)
      pass_end_times_ms[pass].push_back(end_ms);
    cores.push_back(&core.timing);
  }

  RunTiming timing{.worker_count = static_cast<uint32_t>(worker_names.size()),
                   .first_range_start = summarize_phase(std::move(start_times_ms)),
                   .last_range_end = summarize_phase(std::move(end_times_ms)),
                   .start_ms = intervals_.begin()->first * interval_ms_,
                   .interval_ms = interval_ms_};
  for (auto& [pass, times_ms] : pass_end_times_ms)
    timing.pass_ends[pass] = summarize_phase(std::move(times_ms));
  std::ranges::stable_sort(cores, std::greater(), &CoreTiming::end_ms);
  cores.resize(std::min(cores.size(), kMaxLastCoreCount));
  for (const CoreTiming* core : cores) timing.last_cores.push_back(*core);
  for (const auto& [index, times] : intervals_) {
    timing.intervals.resize(index - intervals_.begin()->first);
    timing.intervals.push_back(times);
  }
  return timing;
}

}  // namespace heddle
