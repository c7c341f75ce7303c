// Executes one CheckCommand.
#pragma once

#include "cluster/worker/range_execution.h"

namespace heddle {

struct CheckResult {
  v1::CheckReport report;
  std::vector<std::string> chunks;  // Those to store.
};

class CheckExecution {
 public:
  CheckExecution(const v1::CheckCommand& command, const WorkerOptions& options)
      : command_(command), range_(command.assignment(), command.lease(), options) {}

  const v1::CheckCommand& get_command() const { return command_; }

  // Both block. Call one of them once. The executor of `session` has started.
  CheckResult run_in_session(ExecutorSession& session);
  CheckResult run_on_new_executor(ExecutorSession session, const Manifest& manifest);

  // Makes them return soon. Callable from any thread.
  void cancel_check();

 private:
  void set_own_executor(Executor* executor);
  CheckResult run_range(ExecutorSession& session, int64_t min_time_us);

  const v1::CheckCommand command_;
  RangeExecution range_;
  std::mutex mutex_;
  Executor* own_executor_ = nullptr;
};

}  // namespace heddle
