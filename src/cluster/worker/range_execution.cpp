#include "cluster/worker/range_execution.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "base/log.h"
#include "base/task_scope.h"
#include "search/explorer/sample_walk.h"
#include "search/explorer/tree_walk.h"

namespace heddle {
namespace {

// Coordinators learn of a grown estimate between slices, but each slice costs two thread switches.
// So a slice lasts a quarter of the range's time so far, within these limits.
constexpr int64_t kMinSliceTimeUs = 5'000;
constexpr int64_t kMaxSliceTimeUs = 200'000;
constexpr uint32_t kCallTimeBudgetMs = 20;
constexpr int64_t kMinSlowAncestorUs = 100'000;
constexpr size_t kMaxSlowAncestorCount = 32;
constexpr int64_t kFirstBugChunkDelayUs = 10'000;
constexpr double kRateDecayTimeUs = 500'000;
constexpr uint32_t kMaxAttemptsPerSchedule = 2;
// Per level of the tree. A smaller piece would cost more in ancestor replays than it saves.
constexpr double kMinPieceSchedulesPerLevel = 0.75;

std::unique_ptr<RangeWalk> make_walk(const v1::AssignCommand& assignment, const ChunkScope& scope,
                                     const KeyRange& range) {
  if (scope.kind == ChunkKind::kSample) {
    return std::make_unique<SampleWalk>(assignment.sample_seed(), assignment.sample_depth(), range);
  }
  return std::make_unique<TreeWalk>(scope.pass, scope.max_switches, range);
}

}  // namespace

ChunkScope make_chunk_scope(const v1::AssignCommand& assignment, PassId pass) {
  ChunkScope scope{assignment.program().run_id(), assignment.program().program_index(),
                   pass.preemption_count, pass.get_max_switches()};
  if (assignment.has_sample_depth()) scope.kind = ChunkKind::kSample;
  return scope;
}

v1::EstimateReport make_estimate_report(const TreeEstimate& estimate) {
  v1::EstimateReport report;
  for (const std::vector<double>& counts : estimate.counts) {
    report.add_levels()->mutable_counts()->Add(counts.begin(), counts.end());
  }
  report.set_core_seconds_per_schedule(estimate.core_seconds_per_schedule);
  report.set_executed_count(estimate.executed_count);
  report.set_is_lower_bound(estimate.is_lower_bound);
  return report;
}

std::string make_blocked_chunk(const ChunkScope& scope, KeyRange range, const std::string& cause,
                               const ChunkStatistics& statistics) {
  uint64_t record_count = 1;  // The root stands for every key.
  if (scope.kind == ChunkKind::kSample) {
    const uint64_t first_index = get_sample_index(range.begin);
    record_count =
        std::min<uint64_t>(get_sample_index(range.end) - first_index, kMaxBlockedPerLease);
    range.end = make_sample_key(first_index + record_count);
  }
  ChunkBuilder builder(scope, range.begin);
  for (; record_count > 0; --record_count) builder.add_record({.blocked_cause = cause});
  return builder.finish_chunk(range.end, statistics);
}

Execution ExecutorSession::warm_up_executor() {
  if (!executor) throw Error(ErrorCode::kUnavailable, creation_error);
  const int64_t start_time_us = environment->get_monotonic_time_us();
  const uint64_t start_cpu_time_us = get_cpu_time_us();
  const Prefix root;
  std::vector<Execution> executions = executor->execute_schedules({&root, 1}, kCallTimeBudgetMs);
  startup_time_us = environment->get_monotonic_time_us() - start_time_us;
  warm_up_statistics.busy_time_us = *startup_time_us;
  warm_up_statistics.cpu_time_us = get_cpu_time_since_us(start_cpu_time_us);
  offer_ancestor(executions.front().record, *startup_time_us);
  unreported_cpu_time_us += warm_up_statistics.cpu_time_us;
  return std::move(executions.front());
}

// A record with findings may need an output, which depends on the executor's other examples.
void ExecutorSession::offer_ancestor(const Record& record, int64_t duration_us) {
  if (duration_us < kMinSlowAncestorUs || record.switch_points.empty() ||
      !record.findings.empty() ||
      std::ranges::count(slow_ancestors, record.prefix, &Record::prefix) > 0) {
    return;
  }
  // The first one is the root, which every seek needs.
  if (slow_ancestors.size() == kMaxSlowAncestorCount)
    slow_ancestors.erase(slow_ancestors.begin() + 1);
  slow_ancestors.push_back(record);
}

void ExecutorSession::record_batch(size_t schedule_count, int64_t duration_us) {
  if (!startup_time_us) {
    startup_time_us = duration_us;
    return;
  }
  const auto time_us = static_cast<double>(std::max<int64_t>(duration_us, 1));
  const double decay = std::exp(-std::min(time_us / kRateDecayTimeUs, 0.2));
  recent_time_us = recent_time_us * decay + time_us;
  recent_schedule_count = recent_schedule_count * decay + static_cast<double>(schedule_count);
}

double ExecutorSession::get_schedule_time_us() const {
  return recent_schedule_count == 0 ? 0 : recent_time_us / recent_schedule_count;
}

uint64_t ExecutorSession::get_cpu_time_us() const {
  return environment->get_thread_cpu_time_us() +
         (executor ? static_cast<uint64_t>(executor->get_cpu_seconds() * 1e6) : 0);
}

uint64_t ExecutorSession::get_cpu_time_since_us(uint64_t start_cpu_time_us) const {
  return std::max(get_cpu_time_us(), start_cpu_time_us) - start_cpu_time_us;
}

ChunkStatistics ExecutorSession::add_timing(ChunkStatistics statistics) {
  if (!timer) return statistics;
  const auto subtract = [](uint64_t left, uint64_t right) { return left - std::min(left, right); };
  ActivityTimes cpu_times;
  if (executor) {
    ActivityTimes total = executor->get_memoizer_times();
    total.add_time(
        Activity::kReplay,
        subtract(static_cast<uint64_t>(executor->get_cpu_seconds() * 1e6), total.get_total_us()));
    for (const Activity activity : ActivityTimes::list_activities()) {
      cpu_times.add_time(activity, subtract(total.get_time_us(activity),
                                            reported_executor_times.get_time_us(activity)));
    }
    reported_executor_times.add_times(cpu_times);
  }
  cpu_times.add_time(Activity::kWorkerProcess,
                     subtract(std::exchange(unreported_cpu_time_us, 0), cpu_times.get_total_us()));
  statistics.timing = timer->take_timing(cpu_times);
  return statistics;
}

RangeExecution::RangeExecution(const v1::AssignCommand& assignment, const v1::LeaseReport& lease,
                               const WorkerOptions& options,
                               std::vector<SharedAncestor> received_ancestors)
    : lease_(lease),
      scope_(make_chunk_scope(assignment, get_pass_id(lease))),
      worker_name_(options.node_name),
      is_sampling_(assignment.has_sample_depth()),
      begin_key_(decode_key(lease.range().begin())),
      granted_end_key_(decode_key(lease.range().end())),
      walk_(make_walk(assignment, scope_, decode_range(lease.range()))),
      received_ancestors_(std::move(received_ancestors)),
      builder_(scope_, begin_key_),
      chunk_begin_key_(begin_key_),
      chunk_interval_ms_(options.min_chunk_interval_ms),
      max_chunk_interval_ms_(options.max_chunk_interval_ms) {
  std::erase_if(received_ancestors_, [this](const SharedAncestor& ancestor) {
    return ancestor.worker_name.empty() || !is_proper_ancestor(ancestor.record.prefix, begin_key_);
  });
}

SliceResult RangeExecution::run_slice(ExecutorSession& session, int64_t max_time_us) {
  const int64_t start_time_us = session.environment->get_monotonic_time_us();
  const uint64_t start_cpu_time_us = session.get_cpu_time_us();
  std::unique_lock lock(mutex_);
  const uint64_t start_count = lease_.executed_count();
  int64_t elapsed_us = 0;
  const int64_t slice_time_us =
      std::min(max_time_us, std::clamp(busy_time_us_ / 4, kMinSliceTimeUs, kMaxSliceTimeUs));
  const auto is_bug_chunk_due = [&] {
    return has_new_bug_ &&
           session.time_since_bug_chunk_us + elapsed_us >= session.bug_chunk_delay_us;
  };
  while (!walk_->is_finished() && elapsed_us < slice_time_us) {
    run_batch(session, lock);
    elapsed_us = session.environment->get_monotonic_time_us() - start_time_us;
    if (builder_.is_full() || is_bug_chunk_due() || !finished_chunks_.empty()) break;
  }
  const bool reports_bug = is_bug_chunk_due();
  session.time_since_bug_chunk_us += elapsed_us;
  busy_time_us_ += elapsed_us;
  const ChunkStatistics warm_up = std::exchange(session.warm_up_statistics, {});
  chunk_statistics_.busy_time_us += warm_up.busy_time_us + elapsed_us;
  const uint64_t cpu_time_us = session.get_cpu_time_since_us(start_cpu_time_us);
  chunk_statistics_.cpu_time_us += warm_up.cpu_time_us + cpu_time_us;
  session.unreported_cpu_time_us += cpu_time_us;

  const KeyRange remaining = walk_->get_remaining_range();
  SliceResult result{{}, lease_.executed_count() - start_count, remaining.empty(), elapsed_us};
  const bool is_due =
      std::cmp_greater_equal(chunk_statistics_.busy_time_us, chunk_interval_ms_ * 1000);
  if (remaining.begin > chunk_begin_key_ &&
      (result.is_finished || is_due || reports_bug || builder_.is_full())) {
    finish_chunk(session.add_timing(std::exchange(chunk_statistics_, {})));
    if (std::exchange(has_new_bug_, false)) {
      session.time_since_bug_chunk_us = 0;
      session.bug_chunk_delay_us =
          std::min(std::max(2 * session.bug_chunk_delay_us, kFirstBugChunkDelayUs),
                   1000 * max_chunk_interval_ms_);
    }
    if (is_due) chunk_interval_ms_ = std::min(2 * chunk_interval_ms_, max_chunk_interval_ms_);
  }
  if (result.is_finished && !is_sampling_ && session.executor)
    reset_discarded_examples(*session.executor);
  lock.unlock();
  if (!finished_chunks_.empty() && session.executor) session.executor->verify_files();
  result.chunks = std::exchange(finished_chunks_, {});
  return result;
}

SliceResult RangeExecution::abandon_range(const std::string& cause) {
  const std::lock_guard lock(mutex_);
  log_warning("abandoning a range", {{"run", lease_.program().run_id()}, {"cause", cause}});
  KeyRange range{chunk_begin_key_, walk_->get_remaining_range().end};
  if (!finished_chunks_.empty()) range.begin = read_chunk_header(finished_chunks_[0]).range.begin;
  SliceResult result{.is_finished = true};
  if (range.empty()) return result;
  record_blocked_schedule(/*depends_on_worker=*/true);
  lease_.set_has_transient_failure(true);
  result.chunks.push_back(make_blocked_chunk(scope_, std::move(range), cause));
  return result;
}

// Each best example costs a replay, so those that are stored stay known for the next range. A batch
// may have run beyond the final end or below a blocked schedule, and a seek alone stores nothing.
void RangeExecution::reset_discarded_examples(Executor& executor) const {
  const Prefix end_key = walk_->get_remaining_range().end;
  const bool is_stored = end_key > begin_key_ && lease_.blocked_count() == 0;
  executor.reset_examples(is_stored ? KeyRange{end_key, granted_end_key_} : KeyRange{});
}

void RangeExecution::record_blocked_schedule(bool depends_on_worker) {
  lease_.set_blocked_count(lease_.blocked_count() + 1);
  if (depends_on_worker) lease_.set_has_worker_dependent_failure(true);
}

void RangeExecution::finish_chunk(ChunkStatistics statistics) {
  Prefix cursor = walk_->get_remaining_range().begin;
  if (cursor <= chunk_begin_key_) return;
  statistics.timing.worker_name = worker_name_;
  for (const SharedAncestor& ancestor : received_ancestors_)
    statistics.timing.ancestor_worker_names.push_back(ancestor.worker_name);
  statistics.timing.is_check = lease_.is_check();
  finished_chunks_.push_back(builder_.finish_chunk(cursor, statistics));
  chunk_begin_key_ = std::move(cursor);
}

void RangeExecution::store_execution(Execution& execution) {
  Record& record = execution.record;
  if (builder_.is_full()) finish_chunk();
  if (builder_.add_record(record, execution.output, execution.is_reused)) return;
  finish_chunk();
  // The chunks whose ranges contain the ancestors have their outputs.
  builder_.remove_ancestor_outputs();
  if (builder_.add_record(record, execution.output, execution.is_reused)) return;
  std::string cause = fmt::format(
      "the switch points and findings of the schedule and its ancestors exceed the storage limit "
      "of {} MiB; shorten the test, or fix or suppress its races",
      kMaxChunkBytes >> 20);
  record = {.prefix = is_sampling_ ? Prefix() : record.prefix,
            .preemption_count = record.preemption_count,
            .blocked_cause = std::move(cause)};
  builder_.add_record(record);
  record_blocked_schedule(/*depends_on_worker=*/true);
}

const SharedAncestor* RangeExecution::find_received_ancestor(const Prefix& prefix) const {
  const auto ancestor = std::ranges::find_if(received_ancestors_, [&](const SharedAncestor& other) {
    return other.record.prefix == prefix;
  });
  return ancestor == received_ancestors_.end() ? nullptr : &*ancestor;
}

// Every executor runs the root anyway. A record with findings may need an output.
bool RangeExecution::shares_ancestor(const Record& ancestor) const {
  return schedule_time_us_ >= kMinSlowAncestorUs && !ancestor.prefix.empty() &&
         ancestor.findings.empty();
}

std::string RangeExecution::encode_shared_ancestors() const {
  std::vector<SharedAncestor> path;
  bool has_record = false;
  for (const Record* record : walk_->list_ancestors()) {
    SharedAncestor& ancestor = path.emplace_back(SharedAncestor{{.prefix = record->prefix}});
    if (!shares_ancestor(*record)) continue;
    const SharedAncestor* received = find_received_ancestor(record->prefix);
    ancestor = {*record, received ? received->worker_name : worker_name_};
    has_record = true;
  }
  return has_record ? encode_ancestors(scope_, path) : "";
}

bool RangeExecution::reuse_ancestor(ExecutorSession& session) {
  const Prefix* prefix = walk_->find_planned_ancestor();
  if (prefix == nullptr) return false;
  const SharedAncestor* received = find_received_ancestor(*prefix);
  const auto own = std::ranges::find(session.slow_ancestors, *prefix, &Record::prefix);
  if (!received && own == session.slow_ancestors.end()) return false;
  const uint64_t replay_count = chunk_statistics_.ancestor_replay_count;
  accept_executions(session, {Execution{received ? received->record : *own}});
  chunk_statistics_.ancestor_replay_count = replay_count;
  schedule_time_us_ = session.get_schedule_time_us();
  return true;
}

void RangeExecution::run_batch(ExecutorSession& session, std::unique_lock<std::mutex>& lock) {
  size_t batch_size = 1;
  if (unbatched_call_count_ > 0) {
    --unbatched_call_count_;
  } else if (session.get_schedule_time_us() > 0) {
    batch_size = choose_batch_size(session.get_schedule_time_us());
  }
  const int64_t start_time_us = session.environment->get_monotonic_time_us();
  walk_->plan_batch(batch_size);
  if (reuse_ancestor(session)) return;
  lock.unlock();
  auto executions = capture_result<std::vector<Execution>>([&] {
    if (!session.executor) throw Error(ErrorCode::kUnavailable, session.creation_error);
    return walk_->execute_batch(*session.executor, kCallTimeBudgetMs);
  });
  lock.lock();

  if (executions.is_ok()) {
    const size_t executed_count = executions.get_value().size();
    if (executed_count == 1 && !is_sampling_) {
      session.offer_ancestor(executions.get_value().front().record,
                             session.environment->get_monotonic_time_us() - start_time_us);
    }
    // A started executor has the root's record, so that call runs no schedule.
    const bool is_cached_root =
        !is_sampling_ && lease_.executed_count() == 0 && session.startup_time_us;
    accept_executions(session, std::move(executions.get_value()));
    if (is_cached_root) {
      chunk_statistics_.ancestor_replay_count = 0;
    } else if (!is_sampling_ || scope_.pass != kInterleavedSamplePass) {
      session.record_batch(executed_count,
                           session.environment->get_monotonic_time_us() - start_time_us);
    }
    schedule_time_us_ = session.get_schedule_time_us();
    lease_.set_startup_ms(*session.startup_time_us / 1000);
    return;
  }
  unbatched_call_count_ = std::max(unbatched_call_count_, batch_size);
  if (batch_size > 1 || ++failed_attempt_count_ < kMaxAttemptsPerSchedule) return;
  if (walk_->is_finished()) return;  // The failure is the cancellation of a revoked lease.

  const std::string cause = executions.get_error().what();
  if (lease_.blocked_count() == 0) {
    log_warning("cannot run a schedule", {{"run", lease_.program().run_id()}, {"cause", cause}});
  }
  if (executions.get_error().get_code() == ErrorCode::kUnavailable) {
    lease_.set_has_transient_failure(true);
  }
  accept_executions(session, {Execution{.record = {.blocked_cause = cause}}});
}

void RangeExecution::accept_executions(ExecutorSession& session,
                                       std::vector<Execution> executions) {
  failed_attempt_count_ = 0;
  // The executor itself blocks a schedule that reaches an unsupported operation.
  for (const Execution& execution : executions) {
    if (execution.record.blocked_cause) {
      record_blocked_schedule(!execution.is_blocked_on_any_machine);
    } else {
      lease_.set_executed_count(lease_.executed_count() + 1);
    }
    if (!execution.fallback_reason) continue;
    add_fallback_count(chunk_statistics_.fallback_counts, *execution.fallback_reason, 1);
  }
  walk_->accept_executions(std::move(executions), [&](Execution& execution) {
    store_execution(execution);
    const Record& record = execution.record;
    if (!is_sampling_ && record.blocked_cause && record.prefix.empty()) {
      lease_.set_is_root_blocked(true);
    }
    if (!is_sampling_ &&
        (record.preemption_count < lease_.pass() || record.prefix.size() < lease_.min_length() ||
         record.prefix < begin_key_)) {
      ++chunk_statistics_.ancestor_replay_count;
      return;
    }
    for (const Finding& finding : record.findings) {
      has_new_bug_ |= session.seen_bugs.emplace(finding.kind, finding.location).second;
    }
  });
  if (lease_.blocked_count() >= kMaxBlockedPerLease &&
      walk_->get_remaining_range().begin > begin_key_) {
    walk_->shrink_range({});
  }
}

int64_t RangeExecution::estimate_duration_ms(double schedule_count) const {
  return static_cast<int64_t>(
      std::min<double>(schedule_count * schedule_time_us_ / 1000, kMaxRangeDurationMs));
}

v1::LeaseReport RangeExecution::build_report_locked() const {
  v1::LeaseReport report = lease_;
  const KeyRange remaining = walk_->get_remaining_range();
  report.set_cursor(encode_key(remaining.begin));
  report.mutable_range()->set_end(encode_key(remaining.end));
  if (remaining.empty()) report.set_remaining_ms(0);

  const std::vector<RangePiece> pieces = walk_->propose_pieces(2);
  if (pieces.empty() || schedule_time_us_ == 0) return report;
  double remaining_count = 0;
  for (const RangePiece& piece : pieces) remaining_count += piece.estimated_count;

  report.set_has_estimate(true);
  report.set_schedule_time_ms(schedule_time_us_ / 1000);
  report.set_remaining_ms(estimate_duration_ms(remaining_count));
  if (pieces.size() > 1) {
    const std::vector<const Record*> ancestors = walk_->list_ancestors();
    const bool is_seek_free =
        schedule_time_us_ >= kMinSlowAncestorUs && !ancestors.empty() &&
        std::ranges::all_of(std::span(ancestors).subspan(1),
                            [this](const Record* ancestor) { return shares_ancestor(*ancestor); });
    const double min_piece_size =
        is_seek_free ? 1 : kMinPieceSchedulesPerLevel * std::max<double>(remaining.begin.size(), 2);
    report.set_max_piece_count(static_cast<uint32_t>(
        std::min<double>(remaining_count / min_piece_size, kMaxSplitPieceCount)));
  }
  return report;
}

v1::LeaseReport RangeExecution::build_report() const {
  const std::lock_guard lock(mutex_);
  return build_report_locked();
}

bool RangeExecution::is_finished() const {
  const std::lock_guard lock(mutex_);
  return walk_->is_finished();
}

bool RangeExecution::is_seeking() const {
  const std::lock_guard lock(mutex_);
  return walk_->get_remaining_range().begin == begin_key_;
}

v1::ReleasedPieces RangeExecution::split_range(const v1::SplitCommand& command) {
  const std::lock_guard lock(mutex_);
  const v1::LeaseReport report = build_report_locked();
  const auto piece_count =
      std::min<int64_t>({command.piece_count(), report.max_piece_count(),
                         report.remaining_ms() / std::max<int64_t>(command.min_piece_ms(), 1)});
  v1::ReleasedPieces released;
  if (piece_count < 2) return released;

  const std::vector<RangePiece> pieces = walk_->propose_pieces(piece_count);
  walk_->shrink_range(pieces.front().range.end);
  *released.mutable_program() = lease_.program();
  set_pass_id(released, get_pass_id(lease_));
  released.set_ancestors(encode_shared_ancestors());
  for (const RangePiece& piece : std::span(pieces).subspan(1)) {
    released.add_begin_keys(encode_key(piece.range.begin));
    released.add_durations_ms(estimate_duration_ms(piece.estimated_count));
  }
  return released;
}

void RangeExecution::truncate_range(const KeyRange& excluded_range) {
  const std::lock_guard lock(mutex_);
  if (walk_->get_remaining_range().begin < excluded_range.end) {
    walk_->shrink_range(excluded_range.begin);
  }
}

}  // namespace heddle
