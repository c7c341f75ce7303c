// Blocks the schedules of another executor in which threads communicate through the manifest's
// monitored code, since that code has no switch points.
//
// A memoizing process clears most schedules: those without any suspect access. A forking process
// decides the others, so the verdict depends on the program and the prefix alone.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "execution/executor/batch_limiter.h"
#include "execution/executor/shared_cache_lane.h"
#include "execution/executor/test_process.h"
#include "search/explorer/executor.h"

namespace heddle {

class MonitoringExecutor final : public Executor {
 public:
  // `image` must outlive this object.
  MonitoringExecutor(const ProgramImage& image, const std::filesystem::path& shared_cache_directory,
                     std::unique_ptr<Executor> executor);

  std::vector<Execution> execute_schedules(std::span<const Prefix> prefixes,
                                           uint32_t time_budget_ms) override;
  Execution sample_schedule(uint64_t seed, uint32_t depth) override;
  void reset_examples(const KeyRange& range) override { executor_->reset_examples(range); }
  void swap_examples() override { executor_->swap_examples(); }
  double get_cpu_seconds() const override;
  ActivityTimes get_memoizer_times() const override { return executor_->get_memoizer_times(); }
  void cancel_execution() override;

 private:
  // Checks a leading part of `executions`, at least one, and removes the rest.
  void check_executions(std::vector<Execution>& executions, uint32_t time_budget_ms);
  // Returns whether each of a leading part of `executions` needs find_violation; never empty.
  std::vector<bool> filter_executions(std::span<const Execution> executions,
                                      uint32_t time_budget_ms);
  std::optional<std::string> find_violation(const Record& record);

  const std::unique_ptr<Executor> executor_;
  const std::string code_description_;
  const SharedCacheLane shared_cache_;
  TestProcess memoizing_monitor_;
  TestProcess forking_monitor_;
  BatchLimiter batch_limiter_;
};

}  // namespace heddle
