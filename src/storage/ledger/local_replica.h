#pragma once

#include <map>
#include <memory>
#include <vector>

#include "base/metrics.h"
#include "base/task_scope.h"
#include "storage/ledger/epoch.h"
#include "storage/ledger/object_store.h"
#include "storage/ledger/storage_node.h"

namespace heddle {

// One incarnation of a storage node: its epoch, and access to its open store from the event loop.
// Concurrent writes share one sync.
class LocalReplica {
 public:
  // `on_disk_failure` runs in a task of its own after a failed commit or, with peers, a failed
  // read. The replica commits nothing after a failed commit, and must then be replaced.
  LocalReplica(EventLoop& loop, const StorageNodeOptions& options, size_t node_index,
               std::shared_ptr<ObjectStore> store, RunStates runs,
               std::function<void(const Error&)> on_disk_failure);

  size_t get_node_index() const { return node_index_; }
  uint64_t get_incarnation() const { return epoch_[node_index_]; }
  const Epoch& get_epoch() const { return epoch_; }
  void adopt_incarnation(size_t peer_index, uint64_t incarnation) {
    epoch_[peer_index] = incarnation;
  }

  // These reflect synced writes only. A run that has none has the default state.
  const RunStates& get_runs() const { return runs_; }
  const v1::StoredRunState& get_run(const std::string& run_id) const;

  // The number of finished compactions, or nothing while a deleted run may still occupy space.
  std::optional<uint64_t> get_compaction_count() const {
    return pending_compaction_count_ == 0 ? std::optional(finished_compaction_count_)
                                          : std::nullopt;
  }

  // As of the last commit.
  uint64_t get_available_bytes() const { return available_bytes_; }

  // How long the running commit has taken, or 0.
  int64_t get_commit_duration_ms() const {
    return is_committing_ ? scope_.get_time_ms() - commit_start_time_ms_ : 0;
  }

  // Validates and commits `writes`. `on_status` receives the first status other than kStored, if
  // any, and runs after get_runs reflects the writes.
  void write_objects(std::vector<StoreWrite> writes, Callback<WriteStatus> on_status);

  // Runs `read` off the loop. Fails with kUnavailable if too many reads are waiting. Bulk reads
  // have their own queue.
  template <typename Value>
  void read_store(std::function<Value(const ObjectStore&)> read, Callback<Value> on_value,
                  bool is_bulk = false) {
    auto value = std::make_shared<Value>();
    run_read(
        is_bulk ? bulk_reads_ : reads_,
        [value, read = std::move(read)](const ObjectStore& store) { *value = read(store); },
        [value, on_value = std::move(on_value)](const Result<>& result) {
          if (!result.is_ok()) return on_value(result.get_error());
          on_value(std::move(*value));
        });
  }

 private:
  struct WriteGroup {
    size_t write_count = 0;
    Callback<WriteStatus> on_status;
  };

  struct RunValidations {
    explicit RunValidations(EventLoop& loop);
    void record_completion(int64_t now_ms);

    OperationQueue queue;
    size_t unfinished_count = 0;
    int64_t completion_time_ms;   // The last one.
    double mean_interval_ms = 0;  // Between the recent completions.
  };

  double estimate_validation_wait_ms(const std::string& run_id) const;
  void add_validation(const std::string& run_id, OperationQueue::Operation validation);
  void run_read(OperationQueue& queue, std::function<void(const ObjectStore&)> read,
                Callback<> on_done);
  void start_commit();
  void finish_commit(const std::vector<WriteGroup>& groups, Result<CommitResult> result);
  void request_compaction();
  void run_compaction(const EventLoop::Task& release);
  void schedule_scrub(int64_t delay_ms, const std::string& cursor);
  void report_failure();

  const StorageNodeOptions& options_;
  const size_t node_index_;
  const std::shared_ptr<ObjectStore> store_;
  const std::function<void(const Error&)> on_disk_failure_;
  Epoch epoch_;
  RunStates runs_;
  uint64_t available_bytes_ = 0;

  std::vector<StoreWrite> queued_writes_;
  std::vector<WriteGroup> queued_groups_;
  uint64_t queued_bytes_ = 0;  // Of the writes that are being validated, queued or committed.
  std::map<std::string, uint64_t> queued_bytes_by_run_;
  bool is_committing_ = false;
  int64_t commit_start_time_ms_ = 0;
  std::optional<Error> failure_;

  OperationQueue validations_;
  std::map<std::string, RunValidations> validations_by_run_;  // The catalog has the empty run ID.
  OperationQueue reads_;
  OperationQueue bulk_reads_;
  OperationQueue compactions_;
  uint64_t pending_compaction_count_ = 0;
  uint64_t finished_compaction_count_ = 0;
  Counter write_counter_{"heddle_storage_writes_total", "Object writes committed."};
  LatencyHistogram commit_latency_{"heddle_storage_commit_seconds", "Time of one write and sync."};
  TaskScope scope_;
};

}  // namespace heddle
