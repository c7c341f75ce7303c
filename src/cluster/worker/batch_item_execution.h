// Executes one program of a batch: it creates an executor, runs the item's leases as far as its
// budget allows, and ends the executor.
#pragma once

#include "cluster/worker/artifact_cache.h"
#include "cluster/worker/sample_interleaver.h"

namespace heddle {

struct BatchItemResult {
  v1::BatchItemReport report;
  std::vector<std::string> chunks;
  bool suspects_files = false;  // The executor could not be created, or its files have changed.
};

class BatchItemExecution {
 public:
  BatchItemExecution(v1::BatchItem item, WorkerOptions options, ExecutorSession session,
                     uint64_t random_number);

  // Blocks. Call it once. If `manifest` is an error, the root is stored as blocked.
  BatchItemResult run_item(Result<PinnedManifest> manifest);
  // Makes run_item return soon, with the records so far. Callable from any thread.
  void cancel_item();

 private:
  using Leases = google::protobuf::RepeatedPtrField<v1::LeaseReport>;

  int64_t get_time_us() const { return session_.environment->get_monotonic_time_us(); }
  int64_t get_remaining_budget_us() const { return deadline_us_ - get_time_us(); }
  void create_executor(Result<PinnedManifest>& manifest);
  // Returns whether it has run all of `leases`.
  bool run_planned_leases(const TreeEstimate& tree);
  bool run_leases(const Leases& leases);
  bool run_lease(const v1::LeaseReport& lease);
  void run_samples(int64_t pass_time_us);
  void store_blocked_root(const Execution& root);

  const v1::BatchItem item_;
  const WorkerOptions options_;
  BatchItemResult result_;
  int64_t budget_us_ = 0;
  int64_t deadline_us_ = 0;

  std::mutex mutex_;  // For the following, as far as cancel_item uses them.
  ExecutorSession session_;
  std::unique_ptr<RangeExecution> range_;
  std::optional<SampleInterleaver> samples_;
  bool is_cancelled_ = false;
};

}  // namespace heddle
