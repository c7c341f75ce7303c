#include "cluster/worker/slot_timer.h"

#include <utility>

namespace heddle {

SlotTimer::SlotTimer(std::shared_ptr<WorkerEnvironment> environment, std::string worker_name,
                     uint32_t slot_index)
    : environment_(std::move(environment)),
      worker_name_(std::move(worker_name)),
      slot_index_(slot_index),
      accounted_until_us_(environment_->get_monotonic_time_us()) {}

void SlotTimer::add_elapsed_time() {
  const int64_t time_us = std::max(environment_->get_monotonic_time_us(), accounted_until_us_);
  wall_times_.add_time(activity_, time_us - std::exchange(accounted_until_us_, time_us));
}

void SlotTimer::enter_run(const std::string& run_id) {
  const std::lock_guard lock(mutex_);
  if (run_id.empty() || std::exchange(run_id_, run_id) == run_id) return;
  add_elapsed_time();
  wall_times_ = {};
}

void SlotTimer::start_activity(Activity activity, const EventLoop& loop) {
  const std::lock_guard lock(mutex_);
  add_elapsed_time();
  activity_ = activity;
  unix_offset_ms_ = loop.get_unix_time_ms() - accounted_until_us_ / 1000;
}

// A test process and the worker can overlap on two CPUs, so the CPU times may have to shrink.
ChunkTiming SlotTimer::take_timing(const ActivityTimes& cpu_times) {
  const std::lock_guard lock(mutex_);
  add_elapsed_time();
  ActivityTimes times = std::exchange(wall_times_, {});
  uint64_t& off_cpu_us = times.times_us[static_cast<size_t>(Activity::kOffCpu)];
  const double scale = std::min(
      1.0, static_cast<double>(off_cpu_us) / static_cast<double>(cpu_times.get_total_us() + 1));
  for (const Activity activity : ActivityTimes::list_activities()) {
    const auto time_us =
        static_cast<uint64_t>(scale * static_cast<double>(cpu_times.get_time_us(activity)));
    times.add_time(activity, time_us);
    off_cpu_us -= time_us;
  }
  return {worker_name_, slot_index_, unix_offset_ms_ + accounted_until_us_ / 1000,
          std::move(times)};
}

}  // namespace heddle
