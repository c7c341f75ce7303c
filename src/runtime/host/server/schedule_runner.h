// One way of running the schedules that an executor requests.
#pragma once

#include <memory>
#include <span>

#include "runtime/abi/transitions.h"
#include "runtime_api/messages.h"

namespace heddle::runtime {

class ScheduleRunner {
 public:
  virtual ~ScheduleRunner() = default;
  // `result` is in its default state.
  virtual void run_schedule(const Prefix& prefix, const runtime_api::BatchRequest& request,
                            runtime_api::ScheduleResult& result) = 0;

  // For BatchResponse::counters.
  virtual std::span<const uint64_t> get_counters() const { return {}; }

  // Of the child processes that are still running, and their children.
  virtual uint64_t get_child_cpu_time_us() const { return 0; }
  // Ends those processes.
  virtual void end_session() {}
};

// `start` is the context in which the program starts.
std::unique_ptr<ScheduleRunner> create_replay_runner(const Context& start);
// If `first_request` has an initial_state, so must all requests, and the snapshot precedes the
// program's start. Otherwise it includes the deviations that the first prefix has before it.
std::unique_ptr<ScheduleRunner> create_memoizing_runner(
    const Context& start, uint64_t memory_budget_bytes, const runtime_api::Session& session,
    const runtime_api::BatchRequest& first_request);
std::unique_ptr<ScheduleRunner> create_monitoring_replay_runner(const Context& start);
// These two run one schedule only, in this process.
std::unique_ptr<ScheduleRunner> create_native_runner(const Context& start);
std::unique_ptr<ScheduleRunner> create_debug_runner(const Context& start);

}  // namespace heddle::runtime
