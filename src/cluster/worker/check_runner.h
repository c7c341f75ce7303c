// Runs a worker's checks, one at a time. A slot that has the program's warm executor runs one
// between two slices, which is many times faster. Otherwise it gets a new executor beside the
// slots. So does every trial, whose result must not depend on an executor's history.
#pragma once

#include <deque>

#include "cluster/worker/execution_slot.h"

namespace heddle {

class CheckRunner {
 public:
  CheckRunner(EventLoop& loop, const WorkerOptions& options,
              std::shared_ptr<WorkerEnvironment> environment, ArtifactCache& artifacts,
              std::deque<ExecutionSlot>& slots, std::function<void(CheckResult)> on_result);
  ~CheckRunner();

  // Calls `on_result` once for `command`, possibly before it returns.
  void add_check(const v1::CheckCommand& command);
  const std::deque<v1::CheckCommand>& get_commands() const { return commands_; }
  // Drops the waiting checks, and ends the running one early.
  void cancel_checks();

 private:
  void start_check();
  void finish_check(Result<CheckResult> result);
  void report_result(const v1::CheckCommand& command, CheckResult result) const;

  const WorkerOptions& options_;
  const std::shared_ptr<WorkerEnvironment> environment_;
  ArtifactCache& artifacts_;
  std::deque<ExecutionSlot>& slots_;
  const std::function<void(CheckResult)> on_result_;
  std::deque<v1::CheckCommand> commands_;  // The first is running.
  std::shared_ptr<CheckExecution> execution_;
  TaskScope scope_;
};

}  // namespace heddle
