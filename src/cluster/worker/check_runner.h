// Runs a worker's checks, one at a time. Each has an executor of its own and runs beside the slots,
// so it shares no state with their ranges and interrupts none.
#pragma once

#include <deque>

#include "cluster/worker/artifact_cache.h"
#include "cluster/worker/range_execution.h"

namespace heddle {

struct CheckResult {
  v1::CheckReport report;
  std::vector<std::string> chunks;  // Those to store.
};

class CheckRunner {
 public:
  CheckRunner(EventLoop& loop, const WorkerOptions& options,
              std::shared_ptr<WorkerEnvironment> environment, ArtifactCache& artifacts,
              std::function<void(CheckResult)> on_result);
  ~CheckRunner();

  // Calls `on_result` once for `command`, possibly before it returns.
  void add_check(const v1::CheckCommand& command);
  // Drops the waiting checks, and ends the running one early.
  void cancel_checks();

 private:
  class CheckExecution;

  void start_check();
  void finish_check(Result<CheckResult> result);
  void report_result(const v1::CheckCommand& command, CheckResult result) const;

  const WorkerOptions& options_;
  const std::shared_ptr<WorkerEnvironment> environment_;
  ArtifactCache& artifacts_;
  const std::function<void(CheckResult)> on_result_;
  std::deque<v1::CheckCommand> commands_;  // The first is running.
  std::shared_ptr<CheckExecution> execution_;
  TaskScope scope_;
};

}  // namespace heddle
