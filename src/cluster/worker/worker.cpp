#include "cluster/worker/worker.h"

#include <algorithm>

#include "base/disk_watchdog.h"
#include "base/log.h"
#include "cluster/run/storage_discovery.h"
#include "cluster/worker/check_runner.h"
#include "cluster/worker/coordinator_link.h"
#include "cluster/worker/execution_slot.h"

namespace heddle {
namespace {

constexpr int64_t kFaultDurationMs = 5'000;
constexpr int64_t kHungDiskTimeoutMs = 10'000;
constexpr int64_t kMemoryCheckIntervalMs = 100;
// Per enabled slot. It is lower than the limit at which slots release their retained executors.
constexpr uint64_t kReservedMemoryBytes = uint64_t{128} << 20;
// A disabled slot is enabled after this delay, if this much memory is available beyond the reserve.
constexpr int64_t kSlotEnablingDelayMs = 10'000;
constexpr uint64_t kSlotEnablingMemoryBytes = uint64_t{1} << 30;
constexpr int64_t kStopPollIntervalMs = 20;
constexpr int64_t kLastHeartbeatTimeoutMs = 1'000;

// Whether coordinators that know only `previous` would miss an opportunity to split.
bool has_estimate_grown(const v1::LeaseReport& previous, const v1::LeaseReport& current) {
  if (current.has_estimate() && !previous.has_estimate()) return true;
  return current.max_piece_count() > 1 &&
         (previous.max_piece_count() <= 1 || current.remaining_ms() > 2 * previous.remaining_ms());
}

}  // namespace

class Worker::Service final : public SlotObserver {
 public:
  Service(EventLoop& loop, Transport& transport,
          const std::shared_ptr<WorkerEnvironment>& environment, WorkerOptions options)
      : options_(std::move(options)),
        environment_(environment),
        incarnation_(loop.generate_random_number()),
        start_time_ms_(loop.get_monotonic_time_ms()),
        ledger_(loop, transport,
                {.storage_node_names = options_.storage_node_names,
                 .read_storage_map = make_storage_map_reader(transport, options_.coordinator_names),
                 .reconnects_late = true}),
        artifacts_(ledger_, environment, options_.max_artifact_cache_bytes),
        spool_(ledger_, environment, options_,
               std::bind_front(&Service::handle_chunk_removal, this),
               std::bind_front(&Service::handle_chunk_refusal, this)),
        checks_(loop, options_, environment, artifacts_, slots_,
                std::bind_front(&Service::handle_check, this)),
        disk_watchdog_(
            loop, [environment] { environment->probe_disk(); }, kHungDiskTimeoutMs),
        scope_(loop) {
    for (uint32_t index = 0; index < options_.slot_count; ++index) {
      slots_.emplace_back(SlotContext{loop, options_, environment, artifacts_, spool_, *this},
                          index);
    }
    for (const std::string& name : options_.coordinator_names) {
      links_.emplace_back(
          loop, transport, name,
          CoordinatorLink::Handlers{std::bind_front(&Service::build_heartbeat, this),
                                    std::bind_front(&Service::apply_commands, this)});
    }
    if (slots_.size() > 1) check_memory_periodically();
  }

  bool is_connected() const { return std::ranges::any_of(links_, &CoordinatorLink::is_connected); }

  void stop_work(const Callback<>& on_stopped) {
    log_info("stopping", {{"lease_count", leases_.size()}, {"batch_count", batches_.size()}});
    is_stopping_ = true;
    for (ExecutionSlot& slot : slots_) slot.assign_program({});
    checks_.cancel_checks();
    request_heartbeats();
    deregister_after_uploads(get_time_ms() + kWorkerStopTimeoutMs - kLastHeartbeatTimeoutMs,
                             on_stopped);
  }

 private:
  // A lease lasts until its range is finished and all its chunks are acknowledged.
  struct HeldLease {
    std::shared_ptr<RangeExecution> execution;  // Null once the range is finished.
    v1::LeaseReport report;                     // What all coordinators know, or the final one.
    int64_t start_time_ms = 0;
    size_t unacknowledged_chunk_count = 0;
    std::set<Prefix> refused_keys;  // The begin keys of the chunks that storage has refused.
  };

  // The same for a batch. Its chunks have its ID in place of a lease ID.
  struct HeldBatch {
    v1::BatchReport report;
    v1::AcknowledgedBatch result;
    size_t unacknowledged_chunk_count = 0;
  };

  int64_t get_time_ms() const { return ledger_.get_loop().get_monotonic_time_ms(); }

  void request_heartbeats() {
    for (CoordinatorLink& link : links_) link.request_heartbeat();
  }

  void add_event(const v1::WorkerEvent& event) {
    for (CoordinatorLink& link : links_) link.add_event(event);
  }

  void report_fault(const std::string& action, const Error& error) {
    fault_ = "cannot " + action + ": " + error.what();
    fault_end_time_ms_ = get_time_ms() + kFaultDurationMs;
    log_error("worker fault", {{"cause", fault_}});
    request_heartbeats();
  }

  void deregister_after_uploads(int64_t deadline_ms, const Callback<>& on_stopped) {
    const bool is_stored = leases_.empty() && batches_.empty() && spool_.get_size_bytes() == 0;
    if (!is_stored && get_time_ms() + kStopPollIntervalMs < deadline_ms) {
      return scope_.post_task(kStopPollIntervalMs,
                              [=, this] { deregister_after_uploads(deadline_ms, on_stopped); });
    }
    // A coordinator that misses the last heartbeat lets the leases expire instead.
    const Callback<> on_sent = join_callbacks(links_.size(), [=](const Result<>&) {
      if (is_stored) return on_stopped(std::monostate());
      on_stopped(Error(ErrorCode::kUnavailable,
                       "the worker has stopped before storage acknowledged all its results; other "
                       "workers repeat that work"));
    });
    v1::HeartbeatRequest request = build_heartbeat();
    request.set_has_departed(true);
    request.clear_leases();
    request.clear_batches();
    for (CoordinatorLink& link : links_) {
      link.send_last_heartbeat(request, kLastHeartbeatTimeoutMs,
                               [on_sent] { on_sent(std::monostate()); });
    }
  }

  // Tests may need more memory than their caches' budgets leave. The worker then runs fewer of
  // them, because Kubernetes ends a whole container that exceeds its limit.
  void check_memory_periodically() {
    scope_.post_task(kMemoryCheckIntervalMs, [this] { check_memory_periodically(); });
    const uint64_t available_bytes = environment_->get_available_memory_bytes();
    const uint64_t reserved_bytes = kReservedMemoryBytes * enabled_slot_count_;
    if (available_bytes < reserved_bytes && enabled_slot_count_ > 1) {
      slots_[--enabled_slot_count_].assign_program({});
    } else if (enabled_slot_count_ < slots_.size() &&
               available_bytes >= reserved_bytes + kSlotEnablingMemoryBytes &&
               get_time_ms() >= slot_count_change_time_ms_ + kSlotEnablingDelayMs) {
      ++enabled_slot_count_;
    } else {
      return;
    }
    slot_count_change_time_ms_ = get_time_ms();
    log_warning("adapting the job count to the available memory",
                {{"job_count", enabled_slot_count_}, {"available_bytes", available_bytes}});
    request_heartbeats();
  }

  v1::HeartbeatRequest build_heartbeat() {
    v1::HeartbeatRequest request;
    request.set_worker_name(options_.node_name);
    request.set_pool_name(options_.pool_name);
    request.set_incarnation(incarnation_);
    request.set_is_stopping(is_stopping_);
    for (size_t index = 0; index < enabled_slot_count_; ++index) {
      *request.add_slots() = slots_[index].build_report();
    }
    for (auto& [lease_id, lease] : leases_) {
      v1::LeaseReport& report = *request.add_leases();
      report = lease.execution ? lease.execution->build_report() : lease.report;
      // This heartbeat reaches one coordinator; handle_slice must still notify the others.
      if (!has_estimate_grown(lease.report, report)) lease.report = report;
    }
    for (const auto& [batch_id, batch] : batches_) *request.add_batches() = batch.report;
    for (const v1::CheckCommand& check : checks_.get_commands())
      request.add_check_ids(check.check_id());
    if (get_time_ms() < fault_end_time_ms_) request.set_fault(fault_);
    if (spool_.is_stalled()) request.set_fault("storage does not acknowledge its chunks");
    // A slot may be blocked on the disk in the middle of a range, so the leases must expire too.
    const std::string disk_fault = disk_watchdog_.get_fault();
    if (!disk_fault.empty()) request.set_fault(disk_fault);
    request.set_is_upload_stalled(spool_.is_stalled() || !disk_fault.empty());
    request.set_has_member_coordinator(std::ranges::any_of(links_, &CoordinatorLink::is_member));
    for (const CoordinatorLink& link : links_) {
      if (link.is_failing()) request.add_failing_coordinator_names(link.get_coordinator_name());
    }
    request.set_storage_placement_digest(storage_placement_digest_);
    for (const std::string& run_id : ledger_.list_unwritable_runs())
      request.add_unwritable_run_ids(run_id);
    request.set_spool_bytes(spool_.get_size_bytes());
    request.set_executed_count(executed_count_);
    request.set_uptime_ms(get_time_ms() - start_time_ms_);
    return request;
  }

  RangeExecution* find_execution(uint64_t lease_id) {
    const auto lease = leases_.find(lease_id);
    return lease == leases_.end() ? nullptr : lease->second.execution.get();
  }

  void apply_commands(const v1::HeartbeatResponse& commands) {
    if (commands.storage_placement_digest() != 0) {
      ledger_.update_placement(decode_storage_placement(commands.storage_placement()));
      storage_placement_digest_ = commands.storage_placement_digest();
    }
    if (is_stopping_) return;
    for (const v1::AssignCommand& assignment : commands.assignments()) {
      if (assignment.slot_index() < enabled_slot_count_) {
        slots_[assignment.slot_index()].assign_program(assignment);
      }
      request_heartbeats();
    }
    for (const v1::GrantCommand& grant : commands.grants()) {
      if (auto execution = slots_.at(grant.slot_index()).start_range(grant)) {
        leases_[grant.lease().lease_id()] = {std::move(execution), grant.lease(), get_time_ms()};
      }
      request_heartbeats();
    }
    for (const v1::BatchCommand& command : commands.batches()) {
      if (slots_.at(command.slot_index()).start_batch(command)) {
        batches_[command.batch().batch_id()] = {command.batch()};
      }
      request_heartbeats();
    }
    for (const v1::TruncateCommand& truncation : commands.truncations()) {
      if (RangeExecution* execution = find_execution(truncation.lease_id())) {
        execution->truncate_range(decode_range(truncation.range()));
      }
    }
    for (const v1::SplitCommand& split : commands.splits()) {
      if (RangeExecution* execution = find_execution(split.lease_id())) {
        v1::WorkerEvent event;
        *event.mutable_released_pieces() = execution->split_range(split);
        if (event.released_pieces().has_program()) add_event(event);
      }
      request_heartbeats();
    }
    for (const v1::EstimateCommand& estimate : commands.estimates()) {
      slots_.at(estimate.slot_index()).request_estimate(estimate.time_budget_ms());
    }
    for (const v1::CheckCommand& check : commands.checks()) checks_.add_check(check);
  }

  void handle_check(CheckResult result) {
    log_info("check finished", {{"run", result.report.program().run_id()},
                                {"program_index", result.report.program().program_index()},
                                {"has_failed", result.report.has_failed()},
                                {"duration_ms", result.report.busy_time_us() / 1000}});
    for (std::string& chunk : result.chunks) spool_.add_chunk(/*lease_id=*/0, std::move(chunk));
    v1::WorkerEvent event;
    *event.mutable_check() = std::move(result.report);
    add_event(event);
    request_heartbeats();
  }

  void handle_preparation(const Result<>& prepared) override {
    if (!prepared.is_ok()) report_fault("download a program", prepared.get_error());
    request_heartbeats();
  }

  void handle_slice(uint64_t lease_id, SliceResult slice) override {
    HeldLease& lease = leases_.at(lease_id);
    record_execution(slice.executed_count, slice.busy_time_us);
    for (std::string& chunk : slice.chunks) {
      ++lease.unacknowledged_chunk_count;
      spool_.add_chunk(lease_id, std::move(chunk));
    }
    const v1::LeaseReport report = lease.execution->build_report();
    if (!slice.is_finished && !has_estimate_grown(lease.report, report)) return;
    lease.report = report;
    request_heartbeats();
    if (!slice.is_finished) return;
    log_info("range finished", {{"run", report.program().run_id()},
                                {"program_index", report.program().program_index()},
                                {"pass", report.pass()},
                                {"max_length", report.max_length()},
                                {"executed_count", report.executed_count()},
                                {"duration_ms", get_time_ms() - lease.start_time_ms},
                                {"startup_ms", report.startup_ms()}});
    lease.execution.reset();
    release_lease_if_acknowledged(lease_id);
  }

  void handle_estimate(v1::EstimateReport estimate) override {
    v1::WorkerEvent event;
    *event.mutable_estimate() = std::move(estimate);
    add_event(event);
  }

  void handle_batch(uint64_t batch_id, BatchResult result) override {
    if (result.download_error) report_fault("download a program", *result.download_error);
    for (const v1::BatchItemReport& item : result.report.items()) {
      uint64_t executed_count = 0;
      for (const v1::LeaseReport& lease : item.leases()) executed_count += lease.executed_count();
      record_execution(executed_count, item.busy_time_us());
    }
    HeldBatch& batch = batches_.at(batch_id);
    batch.result = std::move(result.report);
    batch.unacknowledged_chunk_count = result.chunks.size();
    spool_.add_batch_chunks(batch_id, std::move(result.chunks));
    release_batch_if_acknowledged(batch_id);
    request_heartbeats();
  }

  void record_execution(uint64_t executed_count, int64_t busy_time_us) {
    executed_count_ += executed_count;
    executed_counter_.add_value(static_cast<double>(executed_count));
    busy_time_counter_.add_value(static_cast<double>(busy_time_us) / 1e6);
  }

  // Without a blocked record, the range would be granted again without end.
  void handle_chunk_refusal(uint64_t lease_id, const ChunkHeader& header, const Error& error) {
    if (const auto batch = batches_.find(lease_id); batch != batches_.end()) {
      for (v1::BatchItemReport& item : *batch->second.result.mutable_items()) {
        if (item.program().program_index() == header.scope.program_index) item.set_has_failed(true);
      }
    }
    const auto lease = leases_.find(lease_id);
    if (lease == leases_.end() || !lease->second.refused_keys.insert(header.range.begin).second) {
      return;
    }
    ++lease->second.unacknowledged_chunk_count;
    const std::string cause = std::string("cannot store the results: ") + error.what();
    spool_.add_chunk(lease_id, make_blocked_chunk(header.scope, header.range, cause));
  }

  void handle_chunk_removal(uint64_t lease_id, size_t chunk_count, Result<std::string> run_id) {
    if (run_id.is_ok()) {
      v1::WorkerEvent event;
      event.set_uploaded_run_id(run_id.get_value());
      add_event(event);
    } else if (lease_id == 0 || run_id.get_error().get_code() == ErrorCode::kNotFound ||
               run_id.get_error().get_code() == ErrorCode::kInvalidInput) {
      log_warning("discarding a chunk", {{"cause", run_id.get_error().what()}});
    } else {
      report_fault("store a chunk", run_id.get_error());
    }
    if (const auto lease = leases_.find(lease_id); lease != leases_.end()) {
      lease->second.unacknowledged_chunk_count -= chunk_count;
      release_lease_if_acknowledged(lease_id);
    } else if (const auto batch = batches_.find(lease_id); batch != batches_.end()) {
      batch->second.unacknowledged_chunk_count -= chunk_count;
      release_batch_if_acknowledged(lease_id);
    }
    for (ExecutionSlot& slot : slots_) slot.start_next_step();
  }

  void release_lease_if_acknowledged(uint64_t lease_id) {
    HeldLease& lease = leases_.at(lease_id);
    if (lease.execution || lease.unacknowledged_chunk_count > 0) return;
    if (!lease.refused_keys.empty()) {
      lease.report.set_blocked_count(lease.report.blocked_count() + lease.refused_keys.size());
      lease.report.set_has_transient_failure(true);
      lease.report.set_has_worker_dependent_failure(true);
    }
    v1::WorkerEvent event;
    *event.mutable_acknowledged_lease() = std::move(lease.report);
    leases_.erase(lease_id);
    add_event(event);
    request_heartbeats_unless_busy();
  }

  void release_batch_if_acknowledged(uint64_t batch_id) {
    if (batches_.at(batch_id).unacknowledged_chunk_count > 0) return;
    v1::WorkerEvent event;
    *event.mutable_acknowledged_batch() = std::move(batches_.extract(batch_id).mapped().result);
    add_event(event);
    request_heartbeats_unless_busy();
  }

  // A busy worker leaves its events to the next heartbeat, which lowers the peak rate of calls.
  void request_heartbeats_unless_busy() {
    if (!std::ranges::all_of(slots_, &ExecutionSlot::is_busy)) request_heartbeats();
  }

  const WorkerOptions options_;
  const std::shared_ptr<WorkerEnvironment> environment_;
  const uint64_t incarnation_;
  const int64_t start_time_ms_;
  LedgerClient ledger_;
  uint64_t storage_placement_digest_ = 0;
  ArtifactCache artifacts_;
  Spool spool_;
  std::deque<ExecutionSlot> slots_;
  CheckRunner checks_;
  DiskWatchdog disk_watchdog_;
  size_t enabled_slot_count_ = options_.slot_count;  // Heartbeats omit the other slots.
  int64_t slot_count_change_time_ms_ = 0;
  std::deque<CoordinatorLink> links_;
  std::map<uint64_t, HeldLease> leases_;
  std::map<uint64_t, HeldBatch> batches_;

  bool is_stopping_ = false;
  std::string fault_;
  int64_t fault_end_time_ms_ = 0;
  uint64_t executed_count_ = 0;
  Counter busy_time_counter_{"heddle_worker_busy_seconds_total", "Slot time spent executing."};
  Counter executed_counter_{"heddle_worker_schedules_total",
                            "Schedules executed, ancestor replays included."};
  TaskScope scope_;
};

Worker::Worker(EventLoop& loop, Transport& transport,
               std::shared_ptr<WorkerEnvironment> environment, WorkerOptions options)
    : service_(std::make_unique<Service>(loop, transport, environment, std::move(options))) {}

Worker::~Worker() = default;

bool Worker::is_connected() const { return service_->is_connected(); }

void Worker::stop_work(const Callback<>& on_stopped) { service_->stop_work(on_stopped); }

}  // namespace heddle
