// Executes one leased range and encodes its records as chunks.
#pragma once

#include <deque>
#include <mutex>
#include <set>

#include "cluster/run/control_protocol.h"
#include "cluster/worker/shared_ancestors.h"
#include "cluster/worker/slot_timer.h"
#include "cluster/worker/worker.h"
#include "search/chunk/chunk_builder.h"
#include "search/explorer/estimator.h"
#include "search/explorer/range_walk.h"

namespace heddle {

// A slot's executor, and what is known about it across ranges. One blocking task at a time uses it.
struct ExecutorSession {
  std::shared_ptr<WorkerEnvironment> environment;
  std::shared_ptr<SlotTimer> timer;    // Null for a check that runs beside the slots.
  std::unique_ptr<Executor> executor;  // If null, every schedule is blocked by `creation_error`.
  std::string creation_error;

  std::optional<int64_t> startup_time_us;  // The duration of the first call.
  double recent_time_us = 0;               // Exponentially decaying sums over the later calls.
  double recent_schedule_count = 0;
  std::set<std::pair<Outcome, std::string>> seen_bugs;
  // A new bug is sent at once only after this much execution since the last such chunk. The delay
  // doubles each time, so thousands of distinct bugs cost few chunks.
  int64_t bug_chunk_delay_us = 0;
  int64_t time_since_bug_chunk_us = 0;
  int64_t due_sample_time_us = 0;  // For SampleInterleaver. Negative after a long sample.
  // The latest slow schedules with children, which a seek then need not run again. The schedules
  // inside a range always run, so the passes still compare them.
  std::deque<Record> slow_ancestors;
  ChunkStatistics warm_up_statistics;  // The next slice adds them to its chunk.
  // For add_timing. A range and its interleaved samples share these.
  ActivityTimes reported_executor_times;
  uint64_t unreported_cpu_time_us = 0;

  // Starts the executor by running the root. Throws if that fails.
  Execution warm_up_executor();
  // Keeps the record of a call of `duration_us` for slow_ancestors, if it qualifies.
  void offer_ancestor(const Record& record, int64_t duration_us);
  void record_batch(size_t schedule_count, int64_t duration_us);
  // Returns 0 before the second call.
  double get_schedule_time_us() const;
  // Of the test processes and the calling thread.
  uint64_t get_cpu_time_us() const;
  uint64_t get_cpu_time_since_us(uint64_t start_cpu_time_us) const;
  // Completes the statistics of a chunk with the slot's time since its previous one.
  ChunkStatistics add_timing(ChunkStatistics statistics);
};

struct SliceResult {
  std::vector<std::string> chunks;
  uint64_t executed_count = 0;
  bool is_finished = false;  // If so, the range has no further chunk.
  int64_t busy_time_us = 0;
};

ChunkScope make_chunk_scope(const v1::AssignCommand& assignment, PassId pass);

// The report's program is not set.
v1::EstimateReport make_estimate_report(const TreeEstimate& estimate);

// Returns a chunk that blocks `range`, or its first samples, with `cause`. It replaces records that
// cannot be stored, so that the range gets a bounded number of further attempts.
std::string make_blocked_chunk(const ChunkScope& scope, KeyRange range, const std::string& cause,
                               const ChunkStatistics& statistics = {});

// Thread-safe. The mutex is released during executor calls, so that the event loop can split the
// range at once even if a schedule takes seconds.
class RangeExecution {
 public:
  RangeExecution(const v1::AssignCommand& assignment, const v1::LeaseReport& lease,
                 const WorkerOptions& options, std::vector<SharedAncestor> received_ancestors = {});

  // Blocks for at most about kMaxSliceTimeUs and `max_time_us`, or one schedule if that is longer.
  // Throws kCorruptData if the executor's files are damaged.
  SliceResult run_slice(ExecutorSession& session, int64_t max_time_us = INT64_MAX);
  // Ends the range after an exception of run_slice, and discards the records that are not sent.
  SliceResult abandon_range(const std::string& cause);

  v1::LeaseReport build_report() const;
  bool is_finished() const;
  // Whether the cursor is still at the first key.
  bool is_seeking() const;

  // Keeps the first piece and returns the others, if any.
  v1::ReleasedPieces split_range(const v1::SplitCommand& command);
  // Ends the range before `excluded_range`, or at the cursor if that is inside it.
  void truncate_range(const KeyRange& excluded_range);

 private:
  void run_batch(ExecutorSession& session, std::unique_lock<std::mutex>& lock);
  // Returns false if the planned batch does not start with a known ancestor.
  bool reuse_ancestor(ExecutorSession& session);
  // Returns null unless received_ancestors_ has the record of `prefix`.
  const SharedAncestor* find_received_ancestor(const Prefix& prefix) const;
  // Whether the pieces of a split get `ancestor`, so that their seeks do not run it.
  bool shares_ancestor(const Record& ancestor) const;
  std::string encode_shared_ancestors() const;
  void accept_executions(ExecutorSession& session, std::vector<Execution> executions);
  // Replaces the record by a blocked one if no chunk can hold it.
  void store_execution(Execution& execution);
  void record_blocked_schedule(bool depends_on_worker);
  // Call it when the range has ended.
  void reset_discarded_examples(Executor& executor) const;
  // Ends the current chunk at the cursor, unless its range would be empty.
  void finish_chunk(ChunkStatistics statistics = {});
  v1::LeaseReport build_report_locked() const;
  int64_t estimate_duration_ms(double schedule_count) const;

  mutable std::mutex mutex_;
  v1::LeaseReport lease_;
  const ChunkScope scope_;
  const std::string worker_name_;
  const bool is_sampling_;
  const Prefix begin_key_;
  const Prefix granted_end_key_;
  std::unique_ptr<RangeWalk> walk_;
  std::vector<SharedAncestor> received_ancestors_;  // Of begin_key_, apart from the root.
  double schedule_time_us_ = 0;
  int64_t busy_time_us_ = 0;

  ChunkBuilder builder_;
  Prefix chunk_begin_key_;
  std::vector<std::string> finished_chunks_;  // Of the current slice.
  ChunkStatistics chunk_statistics_;
  int64_t chunk_interval_ms_;
  const int64_t max_chunk_interval_ms_;
  bool has_new_bug_ = false;

  size_t unbatched_call_count_ = 0;    // After a failure, calls of one schedule isolate its cause.
  uint32_t failed_attempt_count_ = 0;  // Of the first unexecuted schedule.
};

}  // namespace heddle
