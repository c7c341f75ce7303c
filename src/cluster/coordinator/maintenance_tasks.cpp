#include "cluster/coordinator/maintenance_tasks.h"

#include <algorithm>
#include <cstdlib>

#include "base/log.h"

namespace heddle {
namespace {

constexpr int64_t kAuditIntervalMs = 1'000;
// A coordinator that becomes the leader audits the uploads of this period.
constexpr int64_t kUploadMemoryMs = 600'000;
constexpr int64_t kRewriteIntervalMs = 1'000;
constexpr int64_t kRewriteRetryDelayMs = 60'000;  // A failing rewrite delays the other changes.
constexpr int64_t kRetentionIntervalMs = 60'000;
constexpr int64_t kFirstRetentionDelayMs = 1'000;
constexpr int64_t kDiskCheckIntervalMs = 500;
// The disk limit deletes no run this soon after its seal, so that waiting clients get its report.
// It exceeds the timeout of one lost request.
constexpr int64_t kReportGracePeriodMs = 15'000;
constexpr size_t kMaxRetainedRunCount = 5'000;  // Bounds the size of the catalog.

}  // namespace

MaintenanceTasks::MaintenanceTasks(LedgerClient& ledger, Catalog& catalog,
                                   const Membership& membership, RetentionPolicy retention)
    : ledger_(ledger),
      catalog_(catalog),
      membership_(membership),
      retention_(retention),
      initial_clock_offset_ms_(ledger.get_loop().get_unix_time_ms() -
                               ledger.get_loop().get_monotonic_time_ms()),
      upload_collector_(ledger, catalog),
      scope_(ledger.get_loop()) {
  scope_.post_task(kAuditIntervalMs, [this] { start_next_audit(); });
  scope_.post_task(kFirstRetentionDelayMs, [this] { apply_retention(); });
  disk_check_end_time_ms_ = scope_.get_time_ms() + kRetentionIntervalMs;
  if (retention_.max_stored_bytes > 0) enforce_disk_limit();
  rewrite_copied_values_periodically();
}

void MaintenanceTasks::rewrite_copied_values_periodically() {
  const auto schedule_next = [this](const Result<>& result) {
    scope_.post_task(result.is_ok() ? kRewriteIntervalMs : kRewriteRetryDelayMs,
                     [this] { rewrite_copied_values_periodically(); });
  };
  if (!membership_.is_leader() || !catalog_.is_readable()) return schedule_next(std::monostate());
  catalog_.rewrite_copied_values(scope_.bind_callback(schedule_next));
}

void MaintenanceTasks::record_upload(const std::string& run_id) {
  if (!catalog_.is_loaded() || catalog_.find_run(run_id) != nullptr) {
    upload_times_ms_[run_id] = scope_.get_time_ms();
  }
}

void MaintenanceTasks::start_next_audit() {
  scope_.post_task(kAuditIntervalMs, [this] { start_next_audit(); });
  std::erase_if(upload_times_ms_, [&](const auto& entry) {
    return scope_.get_time_ms() - entry.second > kUploadMemoryMs;
  });
  if (audit_loader_ || !membership_.is_leader()) return;
  for (const auto& upload : upload_times_ms_) {
    const RunInfo* run = catalog_.find_run(upload.first);
    if (run == nullptr || run->phase != RunPhase::kSealed) continue;
    forget_uploads(run->run_id);
    return load_and_audit_run(
        *run, scope_.bind_callback([this, run_id = run->run_id](const Result<>& audited) {
          if (!audited.is_ok()) record_upload(run_id);
          scope_.post_task(0, [this] {
            audit_verifier_.reset();
            audit_loader_.reset();
          });
        }));
  }
}

void MaintenanceTasks::load_and_audit_run(const RunInfo& run, const Callback<>& on_done) {
  audit_loader_.emplace(ledger_).load_programs(
      run, chain_callback<RunInfo>(
               on_done, [this, on_done](const RunInfo& loaded) { audit_run(loaded, on_done); }));
}

void MaintenanceTasks::audit_run(const RunInfo& run, const Callback<>& on_done) {
  const auto on_result = [this, run_id = run.run_id, on_done](const RunResult& result) {
    uint64_t chunk_count = 0;
    uint64_t divergence_count = 0;
    for (const ProgramResult& program : result.programs) {
      chunk_count += program.statistics.chunk_count;
      divergence_count += program.divergence_count;
    }
    if (divergence_count == 0) return on_done(std::monostate{});
    const auto reopen_run = [chunk_count](RunInfo& current) {
      if (current.phase != RunPhase::kSealed || current.seal.chunk_count == chunk_count)
        return false;
      log_warning("reopening a run after a late chunk", {{"run", current.run_id}});
      begin_stopping(current, current.stop_reason);
      ++current.generation;
      return true;
    };
    catalog_.update_run(run_id, reopen_run, on_done);
  };
  audit_verifier_ = std::make_unique<RunVerifier>(ledger_, run.run_id, list_tree_limits(run));
  audit_verifier_->exclude_workers(run.excluded_workers);
  audit_verifier_->set_storage_groups(run.storage_groups);
  audit_verifier_->refresh_chunks(chain_callback<bool>(
      on_done, [=, this, sealed_count = run.seal.chunk_count](bool is_current) {
        if (!is_current) return on_done(make_catch_up_error());
        if (audit_verifier_->get_chunk_count() == sealed_count) return on_done(std::monostate{});
        audit_verifier_->build_exact_result(chain_callback<RunResult>(on_done, on_result));
      }));
}

void MaintenanceTasks::free_deleted_run(const std::string& run_id, const EventLoop::Task& on_done) {
  if (!catalog_.is_revoked(run_id)) return on_done();
  log_info("deleting a run", {{"run", run_id}});
  ledger_.delete_run(run_id, [on_done](const Result<>&) { on_done(); });
}

// If this update is delayed until the run has been resumed and sealed again, the run is no longer
// expired. The next retention interval retries a failure.
void MaintenanceTasks::delete_expired_run(const RunInfo& expired_run) {
  const auto remove = [generation = expired_run.generation](RunInfo& run) {
    if (run.generation != generation) return false;
    run.phase = RunPhase::kDeleting;
    return true;
  };
  catalog_.update_run(
      expired_run.run_id, remove,
      [this, run_id = expired_run.run_id](const Result<>&) { free_deleted_run(run_id, [] {}); });
}

// The report of an upload is lost if its worker or the coordinators crash in time.
void MaintenanceTasks::find_unreported_uploads(const std::vector<StorageStatus>& storage_nodes) {
  auto previous_counts = std::exchange(late_copy_counts_, {});
  std::map<std::string, std::map<uint32_t, uint64_t>> max_counts;  // By run and group.
  for (const StorageStatus& node : storage_nodes) {
    for (const auto& [run_id, chunk_count] : node.chunk_counts_by_run) {
      uint64_t& max_count = max_counts[run_id][node.group_number];
      max_count = std::max(max_count, chunk_count);
    }
  }
  for (const StorageStatus& node : storage_nodes) {
    for (const auto& [run_id, chunk_count] : node.chunk_counts_by_run) {
      uint64_t total_count = 0;
      for (const auto& [number, max_count] : max_counts[run_id]) {
        total_count += number == node.group_number ? chunk_count : max_count;
      }
      const RunInfo* run = catalog_.find_run(run_id);
      if (run != nullptr && run->is_sealed() && total_count > run->seal.chunk_count) {
        late_copy_counts_[run_id] += chunk_count;
      }
    }
  }
  for (const auto& [run_id, copy_count] : late_copy_counts_) {
    if (copy_count != previous_counts[run_id]) record_upload(run_id);
  }
}

void MaintenanceTasks::apply_retention() {
  scope_.post_task(kRetentionIntervalMs, [this] { apply_retention(); });
  if (!membership_.is_leader() || !membership_.is_member()) return;
  const auto on_status = [this](Result<std::vector<StorageStatus>> storage_nodes) {
    find_unreported_uploads(storage_nodes.get_value());
    upload_collector_.collect_uploads(
        storage_nodes.get_value(),
        retention_.max_age_ms > 0 ? get_retention_time_ms() - retention_.max_age_ms : 0);
    record_disk_usage(storage_nodes.get_value());
    for (const std::string& run_id : list_expired_runs()) {
      delete_expired_run(catalog_.get_runs().at(run_id));
    }
  };
  catalog_.refresh_copy([this, on_status](const Result<>& refreshed) {
    if (refreshed.is_ok()) ledger_.get_storage_status(on_status);
  });
}

// A forward jump of the wall clock must not delete runs.
int64_t MaintenanceTasks::get_retention_time_ms() const {
  return std::min(scope_.get_loop().get_unix_time_ms(),
                  scope_.get_time_ms() + initial_clock_offset_ms_);
}

std::vector<const RunInfo*> MaintenanceTasks::list_sealed_runs() const {
  std::vector<const RunInfo*> runs;
  for (const auto& [run_id, run] : catalog_.get_runs()) {
    if (run.is_sealed()) runs.push_back(&run);
  }
  std::ranges::stable_sort(runs, std::greater(),
                           [](const RunInfo* run) { return run->seal.finish_unix_time_ms; });
  return runs;
}

std::vector<std::string> MaintenanceTasks::list_expired_runs() const {
  const int64_t unix_time_ms = get_retention_time_ms();
  std::vector<std::string> expired_ids;
  for (size_t newer_count = 0; const RunInfo* run : list_sealed_runs()) {
    const int64_t age_ms = unix_time_ms - run->seal.finish_unix_time_ms;
    const bool is_too_old = retention_.max_age_ms > 0 && age_ms > retention_.max_age_ms;
    if (is_too_old || newer_count >= kMaxRetainedRunCount) expired_ids.push_back(run->run_id);
    ++newer_count;
  }
  return expired_ids;
}

bool MaintenanceTasks::exceeds_disk_limit(const StorageStatus& node) const {
  if (node.group_state != GroupState::kActive) return false;
  uint64_t upload_bytes = 0;  // An upload that may be abandoned must not displace a run.
  for (const auto& [run_id, size_bytes] : node.bytes_by_run) {
    // A node that has not yet received a deletion holds more than it will keep.
    if (catalog_.is_revoked(run_id)) return false;
    if (catalog_.find_run(run_id) == nullptr) upload_bytes += size_bytes;
  }
  return retention_.max_stored_bytes > 0 &&
         node.retained_bytes > retention_.max_stored_bytes + upload_bytes;
}

// Runs share blocks, and blocks are compressed, so only a measurement tells what a deletion has
// freed. Each check therefore deletes at most one run.
void MaintenanceTasks::enforce_disk_limit() {
  scope_.post_task(kDiskCheckIntervalMs, [this] { enforce_disk_limit(); });
  if (scope_.get_time_ms() >= disk_check_end_time_ms_ || !membership_.is_leader() ||
      !membership_.is_member())
    return;
  const auto on_status = [this](Result<std::vector<StorageStatus>> status) {
    // The catalog is read last, so that it has every deletion from before the measurement.
    catalog_.refresh_copy([this, nodes = std::move(status.get_value())](const Result<>& refreshed) {
      if (!refreshed.is_ok() || !record_disk_usage(nodes) || !list_expired_runs().empty()) return;
      const std::vector<const RunInfo*> runs = list_sealed_runs();
      if (runs.size() <= 1) return;
      // After a backward jump of the wall clock, the age is negative.
      const int64_t age_ms =
          scope_.get_loop().get_unix_time_ms() - runs.back()->seal.finish_unix_time_ms;
      if (std::abs(age_ms) >= kReportGracePeriodMs) delete_expired_run(*runs.back());
    });
  };
  ledger_.get_storage_status(on_status, {retention_.max_stored_bytes});
}

bool MaintenanceTasks::record_disk_usage(const std::vector<StorageStatus>& storage_nodes) {
  const bool is_exceeded = std::ranges::any_of(
      storage_nodes, std::bind_front(&MaintenanceTasks::exceeds_disk_limit, this));
  if (is_exceeded) disk_check_end_time_ms_ = scope_.get_time_ms() + kRetentionIntervalMs;
  return is_exceeded;
}

}  // namespace heddle
