// One worker core. It keeps the executor of its assigned program across ranges and passes, and
// runs one asynchronous step at a time: prepare, warm up, estimate, check, a slice, or an item of a
// batch. While it works for another run, it also retains one earlier executor; see
// cluster/run/executor_retention.h.
#pragma once

#include "cluster/worker/batch_execution.h"
#include "cluster/worker/check_execution.h"
#include "cluster/worker/sample_interleaver.h"
#include "cluster/worker/spool.h"

namespace heddle {

class SlotObserver {
 public:
  virtual ~SlotObserver() = default;

  // Called after the download, and again after a warm-up.
  // If `prepared` is an error, storage is unreachable and the slot has dropped its assignment.
  virtual void handle_preparation(const Result<>& prepared) = 0;
  virtual void handle_slice(uint64_t lease_id, SliceResult slice) = 0;
  virtual void handle_estimate(v1::EstimateReport estimate) = 0;
  virtual void handle_batch(uint64_t batch_id, BatchResult result) = 0;
};

struct SlotContext {
  EventLoop& loop;
  const WorkerOptions& options;
  std::shared_ptr<WorkerEnvironment> environment;
  ArtifactCache& artifacts;
  const Spool& spool;
  SlotObserver& observer;
};

class ExecutionSlot {
 public:
  ExecutionSlot(const SlotContext& context, uint32_t slot_index);
  ~ExecutionSlot();

  void assign_program(const v1::AssignCommand& assignment);
  // Returns null if the slot cannot take `lease`.
  std::shared_ptr<RangeExecution> start_range(const v1::GrantCommand& grant);
  // Returns false if the slot cannot take the batch.
  bool start_batch(const v1::BatchCommand& command);
  // Returns false unless the slot has a warm executor of the check's program.
  bool start_check(std::shared_ptr<CheckExecution> check, Callback<CheckResult> on_result);
  void request_estimate(int64_t time_budget_ms);

  // Starts the next step unless one is running. Call it when the spool has shrunk.
  void start_next_step();

  bool is_busy() const { return range_ || batch_; }
  v1::SlotReport build_report() const;

 private:
  struct RetainedSession {
    v1::ProgramReference program;
    PinnedManifest manifest;
    std::shared_ptr<ExecutorSession> session;  // Equals session_ until its last step has ended.
    int64_t use_time_ms = 0;
  };

  bool is_prepared() const { return session_ && !is_session_stale_; }
  bool is_idle() const;
  void finish_step();
  void cancel_executor();
  void release_session(std::shared_ptr<ExecutorSession> session, PinnedManifest manifest);
  void leave_session();
  // Decides which executor is retained when the slot moves to `next_program`.
  void update_retained_session(const v1::ProgramReference& next_program);
  void release_retained_session();
  void check_retained_session();
  void prepare_session(bool is_retry = false);
  void warm_up_executor();
  void run_estimate();
  void run_check();
  void run_slice();
  void run_batch_item();

  SlotContext context_;
  const std::shared_ptr<SlotTimer> timer_;
  v1::AssignCommand assignment_;
  PinnedManifest manifest_;
  std::shared_ptr<ExecutorSession> session_;
  std::optional<RetainedSession> retained_;
  bool is_retention_check_scheduled_ = false;
  int64_t assignment_time_ms_ = 0;
  int64_t earlier_use_time_ms_ = 0;  // Of session_, before the current assignment.
  bool is_session_stale_ = false;    // It, or the one being prepared, is of an earlier assignment.
  bool is_warm_ = false;
  bool is_warm_up_due_ = false;
  bool is_step_running_ = false;
  std::shared_ptr<RangeExecution> range_;
  std::shared_ptr<SampleInterleaver> samples_;  // Beside range_.
  uint64_t lease_id_ = 0;
  std::unique_ptr<BatchExecution> batch_;
  std::optional<int64_t> estimate_budget_ms_;  // Set if an estimate is due.
  std::shared_ptr<CheckExecution> check_;      // Until its step has ended.
  Callback<CheckResult> on_check_result_;
  TaskScope scope_;
};

}  // namespace heddle
