#include "cluster/coordinator/stall_monitor.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/duration.h"
#include "base/text.h"

namespace heddle {
namespace {

constexpr int64_t kStallCheckIntervalMs = 1'000;
// A run without a new result for this long makes the coordinator ask the storage nodes.
constexpr int64_t kStorageQueryIdleMs = 3'000;
// Without a known fault, a run is stalled after this long. A slot sends a chunk at least every 8 s.
constexpr int64_t kStallTimeoutMs = 20'000;

}  // namespace

StallMonitor::StallMonitor(LedgerClient& ledger, const Membership& membership,
                           WorkerRegistry& workers, const ActiveRunMap& runs)
    : ledger_(ledger),
      membership_(membership),
      workers_(workers),
      runs_(runs),
      scope_(ledger.get_loop()) {
  scope_.post_task(kStallCheckIntervalMs, [this] { observe_runs_periodically(); });
}

void StallMonitor::observe_runs_periodically() {
  scope_.post_task(kStallCheckIntervalMs, [this] { observe_runs_periodically(); });
  std::erase_if(marks_by_run_, [this](const auto& entry) { return !runs_.contains(entry.first); });
  bool has_idle_run = false;
  for (const auto& [run_id, run] : runs_) {
    ProgressMark current{run->get_info().generation, run->get_stored_count(), scope_.get_time_ms()};
    ProgressMark& mark = marks_by_run_.try_emplace(run_id, current).first->second;
    if (mark.generation != current.generation || mark.stored_count != current.stored_count) {
      mark = current;
    }
    has_idle_run |= get_idle_time_ms(*run) >= kStorageQueryIdleMs;
  }
  if (!has_idle_run) return storage_nodes_.clear();
  if (std::exchange(is_querying_storage_, true)) return;
  ledger_.get_storage_status(scope_.bind_callback([this](Result<std::vector<StorageStatus>> nodes) {
    is_querying_storage_ = false;
    storage_nodes_ = std::move(nodes.get_value());
  }));
}

int64_t StallMonitor::get_idle_time_ms(const ActiveRun& run) const {
  const auto mark = marks_by_run_.find(run.get_info().run_id);
  return mark == marks_by_run_.end() ? 0 : scope_.get_time_ms() - mark->second.time_ms;
}

std::string StallMonitor::find_storage_cause() const {
  std::vector<std::string> faults;
  for (const StorageStatus& node : storage_nodes_) {
    if (node.takes_writes() || node.group_state != GroupState::kActive) continue;
    faults.push_back(fmt::format("{} ({})", node.node_name,
                                 !node.is_reachable   ? "unreachable"
                                 : node.error.empty() ? "recovering"
                                                      : node.error));
  }
  if (faults.empty() ||
      !select_groups(storage_nodes_, GroupState::kActive, &StorageStatus::takes_writes).empty())
    return "";
  return fmt::format("storage takes no writes: {}", fmt::join(faults, ", "));
}

std::string StallMonitor::find_worker_cause(const RunInfo& run) const {
  std::map<std::string_view, uint64_t> counts_by_health;
  std::string first_fault;
  for (const auto& [name, worker] : workers_.get_workers()) {
    if (worker.accepts_work()) {
      if (std::ranges::count(run.excluded_workers, name) == 0) return "";
      ++counts_by_health["excluded by --without-worker"];
      continue;
    }
    if (worker.is_forgotten(scope_.get_time_ms())) continue;
    const WorkerStatus status = worker.build_status(scope_.get_time_ms());
    ++counts_by_health[get_health_name(status.health)];
    if (status.health == WorkerHealth::kFaulty && first_fault.empty()) {
      first_fault = fmt::format("; {}: {}", name, status.fault);
    }
  }
  std::string cause = "waiting for a worker";
  for (const char* separator = ": "; const auto& [health, count] : counts_by_health) {
    cause += fmt::format("{}{} {}", std::exchange(separator, ", "), format_count(count), health);
  }
  return cause + first_fault;
}

std::string StallMonitor::describe_slots(const ActiveRun& run) const {
  const std::string& run_id = run.get_info().run_id;
  uint64_t executing_count = 0;
  uint64_t unacknowledged_count = 0;
  uint64_t preparing_count = 0;
  bool has_free_slot = false;
  for (const auto& [name, worker] : workers_.get_workers()) {
    if (!worker.accepts_work()) continue;
    for (const auto& [lease_id, lease] : worker.get_leases()) {
      if (lease.report.program().run_id() != run_id) continue;
      ++(worker.get_heartbeat().spool_bytes() > 0 ? unacknowledged_count : executing_count);
    }
    for (const v1::BatchReport& batch : worker.get_heartbeat().batches()) {
      if (batch.program().run_id() != run_id) continue;
      ++(worker.get_heartbeat().spool_bytes() > 0 ? unacknowledged_count : executing_count);
    }
    for (const v1::SlotReport& slot : worker.get_heartbeat().slots()) {
      const bool is_own = slot.program().run_id() == run_id;
      preparing_count += is_own && !slot.is_idle();
      has_free_slot |= is_own || !slot.has_program();
    }
  }
  if (unacknowledged_count > 0) return "storage has not acknowledged the workers' results";
  if (executing_count > 0) {
    return fmt::format("long schedules, or repetitions of stored ones, occupy {} of the cores",
                       format_count(executing_count));
  }
  if (preparing_count > 0) return "the workers are downloading or starting its programs";
  if (!membership_.is_member()) {
    return "etcd is unavailable, so the work of a failed coordinator cannot move to another";
  }
  if (!run.is_schedulable()) return "the coordinator is reading its stored results";
  return has_free_slot ? "it waits to retry schedules that could not run"
                       : "other runs occupy all cores";
}

std::string StallMonitor::find_stall_cause(const ActiveRun& run) const {
  const int64_t idle_ms = get_idle_time_ms(run);
  const std::string storage_cause = idle_ms >= kStorageQueryIdleMs ? find_storage_cause() : "";
  if (const std::optional<Error> error = run.get_seal_error()) {
    return fmt::format("it cannot be sealed: {}",
                       storage_cause.empty() ? error->what() : storage_cause);
  }
  // A seal may use the reserve of a full disk.
  if (!run.is_exploring()) return "";
  if (!storage_cause.empty()) return storage_cause;
  if (run.has_finished_all_programs()) return "";
  if (std::string cause = find_worker_cause(run.get_info()); !cause.empty()) return cause;
  if (idle_ms < kStallTimeoutMs) return "";
  return fmt::format("no new result for {}: {}", format_duration(idle_ms), describe_slots(run));
}

}  // namespace heddle
