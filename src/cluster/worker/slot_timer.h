// Accounts for all of a slot's time in a run. Each chunk takes the time since the previous one.
#pragma once

#include <mutex>

#include "base/event_loop.h"
#include "cluster/worker/worker_environment.h"
#include "search/chunk/chunk.h"

namespace heddle {

// Thread-safe, except that the first two methods run on the event loop.
class SlotTimer {
 public:
  SlotTimer(std::shared_ptr<WorkerEnvironment> environment, std::string worker_name,
            uint32_t slot_index);

  // Discards the time so far if it belongs to another run.
  void enter_run(const std::string& run_id);
  // Call it with kOffCpu before executor calls.
  void start_activity(Activity activity, const EventLoop& loop);

  // Returns the time since the last call. `cpu_times` replace that much of its kOffCpu.
  ChunkTiming take_timing(const ActivityTimes& cpu_times);

 private:
  void add_elapsed_time();

  const std::shared_ptr<WorkerEnvironment> environment_;
  const std::string worker_name_;
  const uint32_t slot_index_;

  std::mutex mutex_;
  std::string run_id_;
  Activity activity_ = Activity::kWaitingForWork;
  int64_t accounted_until_us_;  // On the environment's monotonic clock.
  int64_t unix_offset_ms_ = 0;  // The Unix time at which that clock reads 0.
  ActivityTimes wall_times_;
};

}  // namespace heddle
