// Runs each schedule from the start in a fresh process. It is the reference for faster executors.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <tuple>

#include "execution/executor/record_builder.h"
#include "execution/executor/step_history.h"
#include "execution/executor/symbolizer.h"
#include "execution/executor/test_process.h"
#include "search/explorer/executor.h"
#include "search/schedule/best_examples.h"

namespace heddle {

class ReplayExecutor final : public Executor {
 public:
  // `image` must outlive this object.
  explicit ReplayExecutor(const ProgramImage& image);

  std::vector<Execution> execute_schedules(std::span<const Prefix> prefixes,
                                           uint32_t time_budget_ms) override;
  Execution sample_schedule(uint64_t seed, uint32_t depth) override;
  void reset_examples(const KeyRange& range) override { best_examples_.erase_examples(range); }
  void swap_examples() override { std::swap(best_examples_, other_examples_); }
  double get_cpu_seconds() const override { return process_.get_cpu_seconds(); }
  void cancel_execution() override { process_.cancel_execution(); }

  // Runs the root on the first call.
  const Execution& get_root_execution();
  // Runs the root twice on the first call.
  const Execution& confirm_root();

  // Whether `record` may become the example of a bug, which must reproduce in a fresh process.
  bool needs_confirmation(const Record& record) const;
  // Runs the prefix of `expected`, a record from another process. If the records differ, this and
  // all later results for that prefix are diverged.
  Execution confirm_record(const Record& expected);
  // As in ScheduleResult. Call after get_root_execution.
  uint64_t get_initial_state_hash() const { return initial_state_hash_; }

  runtime_api::BatchRequest make_sample_request(uint64_t seed, uint32_t depth);
  RecordBuilder& get_record_builder() { return record_builder_; }
  bool reuses_process() { return process_.reuses_process(); }
  // Sets BatchRequest::uses_checkpoint for the root's first run and for execute_schedules. The run
  // of Manifest::root_fingerprint then counts as the root's second one. Confirmations stay fresh.
  void set_checkpoint_use(bool uses_checkpoint) { uses_checkpoint_ = uses_checkpoint; }
  // Sets BatchRequest::may_reuse_recovery for execute_schedules. Confirmations stay fresh.
  void enable_recovery_reuse() { may_reuse_recovery_ = true; }
  double get_mean_schedule_cpu_seconds() const;

 private:
  int plan_confirmations(const Record& record);
  Execution compare_with_replay(const Record& expected);
  Execution replay_schedule(const Prefix& prefix, bool uses_checkpoint = false);
  Execution finish_schedule(const Prefix& prefix, runtime_api::ScheduleResult& result);
  void explain_deviations(Execution& execution);
  std::string find_step_location(const Prefix& prefix, uint32_t step_index);
  Execution record_divergence(Record record);

  TestProcess process_;
  Symbolizer symbolizer_;
  RecordBuilder record_builder_;
  const size_t max_batch_size_;
  const uint64_t submitted_root_fingerprint_;
  StepHistory history_;
  bool uses_checkpoint_ = false;
  bool may_reuse_recovery_ = false;

  std::optional<Execution> root_;
  bool is_root_confirmed_ = false;
  uint32_t root_step_count_ = 0;
  uint64_t initial_state_hash_ = 0;
  uint64_t schedule_count_ = 0;
  uint64_t confirmed_example_count_ = 0;
  BestExamples best_examples_;
  BestExamples other_examples_;
  std::map<Prefix, Record> diverged_records_;
};

}  // namespace heddle
