// Executes the items of one batch in order, and collects their results. It downloads each item's
// files while the previous item runs.
#pragma once

#include "cluster/worker/batch_item_execution.h"

namespace heddle {

struct BatchResult {
  v1::AcknowledgedBatch report;
  std::vector<std::string> chunks;
  std::optional<Error> download_error;  // Storage was unreachable, which has ended the batch.
};

class BatchExecution {
 public:
  BatchExecution(v1::BatchCommand command, const WorkerOptions& options,
                 std::shared_ptr<WorkerEnvironment> environment, std::shared_ptr<SlotTimer> timer,
                 ArtifactCache& artifacts, EventLoop& loop);
  BatchExecution(const BatchExecution&) = delete;
  BatchExecution& operator=(const BatchExecution&) = delete;
  ~BatchExecution() { stop_batch(); }

  uint64_t get_batch_id() const { return command_.batch().batch_id(); }
  bool is_finished() const;
  // Requires !is_finished(). One call at a time. `on_done` may destroy this object.
  void run_next_item(EventLoop::Task on_done);
  // Cancels the running item, and starts no other.
  void stop_batch();
  BatchResult take_result() { return std::move(result_); }

 private:
  void fetch_next_program();
  void start_item_if_fetched();
  void finish_item(Result<BatchItemResult> result);

  v1::BatchCommand command_;
  const WorkerOptions& options_;
  const std::shared_ptr<WorkerEnvironment> environment_;
  const std::shared_ptr<SlotTimer> timer_;
  ArtifactCache& artifacts_;
  const int64_t start_time_ms_;

  int next_index_ = 0;
  std::optional<Result<PinnedManifest>> next_manifest_;  // Empty during its download.
  std::shared_ptr<BatchItemExecution> running_item_;
  bool has_item_timed_out_ = false;
  EventLoop::Task on_item_done_;  // Set from run_next_item until the item has ended.
  bool is_stopped_ = false;
  BatchResult result_;
  TaskScope scope_;
};

}  // namespace heddle
