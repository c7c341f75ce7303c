#include "storage/ledger/local_replica.h"

#include <fmt/core.h>

#include "base/log.h"

namespace heddle {
namespace {

// A validation holds one decompressed chunk in memory.
constexpr size_t kMaxConcurrentValidations = 8;
// A write that outlasts its client's timeout of 10 s is sent again, which lengthens the queue.
constexpr double kMaxValidationWaitMs = 4'000;
constexpr size_t kMaxConcurrentReads = 16;
constexpr size_t kMaxWaitingReads = 4096;
constexpr uint64_t kWriteOverheadBytes = 1024;
constexpr int64_t kFirstScrubDelayMs = 10'000;
constexpr int64_t kScrubPauseMs = 200;
constexpr int64_t kCompactionRetryDelayMs = 5'000;

// A write-back or a retry often precedes another copy of a chunk. A failed read is left to the
// commit, which has the store reopened.
bool is_stored_chunk(const ObjectStore& store, const StoreWrite& write) try {
  return write.object && static_cast<ObjectKind>(write.object->kind()) == ObjectKind::kChunk &&
         !write.is_repair && store.has_object(write.run_id, ObjectKind::kChunk, write.object->id());
} catch (const Error&) {
  return false;
}

}  // namespace

LocalReplica::LocalReplica(EventLoop& loop, const StorageNodeOptions& options, size_t node_index,
                           std::shared_ptr<ObjectStore> store, RunStates runs,
                           std::function<void(const Error&)> on_disk_failure)
    : options_(options),
      node_index_(node_index),
      store_(std::move(store)),
      on_disk_failure_(std::move(on_disk_failure)),
      epoch_(options.storage_node_names.size()),
      runs_(std::move(runs)),
      validations_(loop, std::min(options.max_bulk_thread_count, kMaxConcurrentValidations)),
      reads_(loop, kMaxConcurrentReads),
      bulk_reads_(loop, std::min(options.max_bulk_thread_count, kMaxConcurrentReads)),
      compactions_(loop, 1),
      scope_(loop) {
  epoch_[node_index] = loop.generate_random_number() | 1;
  // Without a peer there is nothing to repair from.
  if (epoch_.size() > 1) schedule_scrub(kFirstScrubDelayMs, "");
  request_compaction();
}

const v1::StoredRunState& LocalReplica::get_run(const std::string& run_id) const {
  const auto run = runs_.find(run_id);
  return run == runs_.end() ? v1::StoredRunState::default_instance() : run->second;
}

void LocalReplica::write_objects(std::vector<StoreWrite> writes, Callback<WriteStatus> on_status) {
  std::string run_id = writes.empty() ? "" : writes.front().run_id;
  // A run's write-backs queue as a separate run. No run ID has a slash.
  if (!writes.empty() && writes.front().is_write_back) run_id += "/";
  // Without repair, no majority catches up and every query fails. A group without writes only
  // waits for a commit.
  const bool is_repair = writes.empty() || writes.front().is_repair;
  if (is_repair) run_id = "/repair";
  // A run may queue as many bytes as remain free, so N overloading runs leave 1 / (N + 1) of the
  // limit to the others. A run with no queued write is never refused.
  const auto [run, is_first_write] = queued_bytes_by_run_.try_emplace(run_id, 0);
  if (!is_first_write && !is_repair &&
      (run->second + queued_bytes_ >= options_.max_queued_bytes ||
       estimate_validation_wait_ms(run_id) > kMaxValidationWaitMs)) {
    return on_status(Error(ErrorCode::kUnavailable,
                           fmt::format("{}: {} bytes of writes are queued, {} of them for this run",
                                       kOverloadMessage, queued_bytes_, run->second)));
  }
  uint64_t byte_count = 0;
  for (const StoreWrite& write : writes) {
    byte_count += kWriteOverheadBytes + (write.object ? write.object->content().size() : 0);
  }
  queued_bytes_ += byte_count;
  run->second += byte_count;
  const WriteGroup group{
      writes.size(),
      [this, run_id, byte_count, on_status = std::move(on_status)](Result<WriteStatus> status) {
        queued_bytes_ -= byte_count;
        queued_bytes_by_run_[run_id] -= byte_count;
        if (queued_bytes_by_run_[run_id] == 0) queued_bytes_by_run_.erase(run_id);
        on_status(std::move(status));
      }};
  auto batch = std::make_shared<std::vector<StoreWrite>>(std::move(writes));
  add_validation(run_id, [this, batch, group](const EventLoop::Task& release) {
    scope_.run_blocking_task<std::monostate>(
        [store = store_, batch] {
          for (StoreWrite& write : *batch) {
            is_stored_chunk(*store, write) ? write.object->clear_content() : validate_write(write);
          }
          return std::monostate();
        },
        [this, batch, group, release](const Result<>& result) {
          release();
          if (!result.is_ok()) return group.on_status(result.get_error());
          for (StoreWrite& write : *batch) queued_writes_.push_back(std::move(write));
          queued_groups_.push_back(group);
          start_commit();
        });
  });
}

LocalReplica::RunValidations::RunValidations(EventLoop& loop)
    : queue(loop, kMaxConcurrentValidations), completion_time_ms(loop.get_monotonic_time_ms()) {}

void LocalReplica::RunValidations::record_completion(int64_t now_ms) {
  const auto interval_ms = static_cast<double>(now_ms - std::exchange(completion_time_ms, now_ms));
  mean_interval_ms += (interval_ms - mean_interval_ms) / 16;
}

double LocalReplica::estimate_validation_wait_ms(const std::string& run_id) const {
  const auto run = validations_by_run_.find(run_id);
  if (run == validations_by_run_.end()) return 0;
  return run->second.mean_interval_ms * static_cast<double>(run->second.unfinished_count);
}

// Each run has only a few entries in validations_, so its backlog does not delay the other runs.
void LocalReplica::add_validation(const std::string& run_id, OperationQueue::Operation validation) {
  const auto run = validations_by_run_.try_emplace(run_id, scope_.get_loop()).first;
  ++run->second.unfinished_count;
  run->second.queue.add_operation(
      [this, run, validation = std::move(validation)](const EventLoop::Task& release_run) {
        validations_.add_operation(
            [this, run, validation, release_run](const EventLoop::Task& release) {
              validation([this, run, release, release_run] {
                release();
                release_run();
                run->second.record_completion(scope_.get_time_ms());
                if (--run->second.unfinished_count == 0) validations_by_run_.erase(run);
              });
            });
      });
}

void LocalReplica::start_commit() {
  if (is_committing_ || failure_ || queued_groups_.empty()) return;
  is_committing_ = true;
  commit_start_time_ms_ = scope_.get_time_ms();
  scope_.run_blocking_task<CommitResult>(
      [store = store_, writes = std::exchange(queued_writes_, {})] {
        return store->commit_writes(writes);
      },
      [this, groups = std::exchange(queued_groups_, {})](Result<CommitResult> result) {
        commit_latency_.observe_seconds(static_cast<double>(get_commit_duration_ms()) / 1000);
        finish_commit(groups, std::move(result));
      });
}

void LocalReplica::finish_commit(const std::vector<WriteGroup>& groups,
                                 Result<CommitResult> result) {
  is_committing_ = false;
  if (!result.is_ok() && !failure_) failure_ = result.get_error();
  if (failure_) {
    queued_groups_.insert(queued_groups_.end(), groups.begin(), groups.end());
    return report_failure();
  }
  for (const auto& [run_id, run] : result.get_value().changed_runs) {
    runs_[run_id] = run;
    if (run.is_deleted()) request_compaction();
  }
  available_bytes_ = result.get_value().available_bytes;
  write_counter_.add_value(static_cast<double>(result.get_value().statuses.size()));
  auto next_status = result.get_value().statuses.begin();
  for (const WriteGroup& group : groups) {
    WriteStatus status = WriteStatus::kStored;
    for (size_t index = 0; index < group.write_count; ++index, ++next_status) {
      if (status == WriteStatus::kStored) status = *next_status;
    }
    group.on_status(status);
  }
  start_commit();
}

// The store must not be reopened during a commit, so finish_commit reports a concurrent failure.
void LocalReplica::report_failure() {
  if (is_committing_) return;
  scope_.post_task(0, [this, on_disk_failure = on_disk_failure_, failure = *failure_] {
    for (const WriteGroup& group : std::exchange(queued_groups_, {})) {
      group.on_status(Error(ErrorCode::kUnavailable, failure.what()));
    }
    on_disk_failure(failure);
  });
}

void LocalReplica::run_read(OperationQueue& queue, std::function<void(const ObjectStore&)> read,
                            Callback<> on_done) {
  if (queue.get_waiting_count() >= kMaxWaitingReads) {
    return on_done(Error(ErrorCode::kUnavailable,
                         fmt::format("overloaded: {} reads are queued", kMaxWaitingReads)));
  }
  queue.add_operation(
      [this, read = std::move(read), on_done = std::move(on_done)](const EventLoop::Task& release) {
        scope_.run_blocking_task<std::monostate>(
            [store = store_, read] {
              read(*store);
              return std::monostate();
            },
            [this, release, on_done](const Result<>& result) {
              release();
              if (!result.is_ok() && epoch_.size() > 1) {
                failure_ = result.get_error();
                report_failure();
              }
              on_done(result);
            });
      });
}

void LocalReplica::request_compaction() {
  // A compaction that has not started covers this deletion too.
  if (pending_compaction_count_ > 1) return;
  ++pending_compaction_count_;
  compactions_.add_operation(std::bind_front(&LocalReplica::run_compaction, this));
}

void LocalReplica::run_compaction(const EventLoop::Task& release) {
  const auto on_result = [this, release](const Result<>& result) {
    if (!result.is_ok()) {
      log_warning("compaction failed", {{"error", result.get_error().what()}});
      return scope_.post_task(kCompactionRetryDelayMs,
                              [this, release] { run_compaction(release); });
    }
    --pending_compaction_count_;
    ++finished_compaction_count_;
    release();
  };
  scope_.run_blocking_task([store = store_] { store->compact_deleted_runs(); }, on_result);
}

void LocalReplica::schedule_scrub(int64_t delay_ms, const std::string& cursor) {
  scope_.post_task(delay_ms, [this, cursor] {
    read_store<std::string>(
        [cursor](const ObjectStore& store) { return store.scrub_objects(cursor); },
        [this, cursor](Result<std::string> result) {
          if (!result.is_ok()) return schedule_scrub(kFirstScrubDelayMs, cursor);
          const std::string& next_cursor = result.get_value();
          schedule_scrub(next_cursor.empty() ? options_.scrub_interval_ms : kScrubPauseMs,
                         next_cursor);
        });
  });
}

}  // namespace heddle
