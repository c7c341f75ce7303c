// Replaces the first samples of each bug by short schedules with the same findings. PCT switches
// whenever a thread of higher priority becomes enabled, so its own prefixes have hundreds of
// entries.
#pragma once

#include <map>
#include <memory>

#include "execution/executor/record_builder.h"
#include "execution/executor/schedule_shrinker.h"
#include "execution/executor/test_process.h"
#include "search/explorer/executor.h"

namespace heddle {

class ShrinkingExecutor final : public Executor {
 public:
  // `image` must outlive this object.
  ShrinkingExecutor(const ProgramImage& image, std::unique_ptr<Executor> executor);

  std::vector<Execution> execute_schedules(std::span<const Prefix> prefixes,
                                           uint32_t time_budget_ms) override {
    return executor_->execute_schedules(prefixes, time_budget_ms);
  }
  Execution sample_schedule(uint64_t seed, uint32_t depth) override;
  void reset_examples(const KeyRange& range) override { executor_->reset_examples(range); }
  void swap_examples() override { executor_->swap_examples(); }
  double get_cpu_seconds() const override {
    return executor_->get_cpu_seconds() + process_.get_cpu_seconds();
  }
  ActivityTimes get_memoizer_times() const override { return executor_->get_memoizer_times(); }
  void cancel_execution() override;

 private:
  // Returns the schedule of `request` if it has the bugs of `expected`.
  std::optional<TracedSchedule> run_request(const runtime_api::BatchRequest& request,
                                            const Record& expected);
  Prefix shrink_prefix(const Record& sample);

  std::unique_ptr<Executor> executor_;
  TestProcess process_;
  Symbolizer symbolizer_;
  RecordBuilder record_builder_;
  std::map<std::pair<Outcome, std::string>, int> attempt_counts_;  // By bug.
};

}  // namespace heddle
