#include "cluster/coordinator/worker_registry.h"

#include <algorithm>

#include "base/log.h"
#include "cluster/run/executor_retention.h"

namespace heddle {
namespace {

constexpr size_t kMaxWorkerCount = 20'000;
constexpr int kMaxSlotsPerWorker = 1'024;
constexpr int64_t kWorkerRetentionMs = 3'600'000;
// A pool's worker is forgotten after this silence. Its state outlasts any delayed heartbeat.
constexpr int64_t kPoolWorkerTimeoutMs = 15'000;
// It may be cut off and still running, so its expired leases stay the last ones to be reassigned.
constexpr int64_t kPoolLeaseRetentionMs = 600'000;
constexpr int64_t kRateWindowMs = 2'000;

Lease decode_lease(v1::LeaseReport report, int64_t start_time_ms) {
  report.set_remaining_ms(std::clamp<int64_t>(report.remaining_ms(), 0, kMaxRangeDurationMs));
  KeyRange range = decode_range(report.range());
  Prefix cursor = decode_key(report.cursor());
  return {std::move(report), std::move(range), std::move(cursor), start_time_ms};
}

}  // namespace

void SlotHistory::record_program(const v1::ProgramReference& program, int64_t elapsed_ms) {
  current_time_ms += elapsed_ms;
  if (!is_same_program(program, current_program)) {
    if (is_same_program(current_program, primary_program)) primary_time_ms = current_time_ms;
    current_program = program;
    current_time_ms = is_same_program(program, primary_program) ? primary_time_ms : 0;
  }
  if (is_same_program(program, primary_program)) return;
  if (program.run_id().empty() || primary_program.run_id().empty() ||
      program.run_id() == primary_program.run_id() ||
      current_time_ms >= get_retention_timeout_ms(primary_time_ms)) {
    primary_program = program;
  } else {
    has_served_other_run = true;
  }
}

bool WorkerState::is_forgotten(int64_t now_ms) const {
  return is_in_pool() &&
         (heartbeat_.has_departed() || get_silence_ms(now_ms) > kPoolWorkerTimeoutMs);
}

int64_t WorkerState::get_retention_ms() const {
  if (!is_in_pool()) return kWorkerRetentionMs;
  return leases_.empty() ? kPoolWorkerTimeoutMs : kPoolLeaseRetentionMs;
}

WorkerStatus WorkerState::build_status(int64_t now_ms) const {
  WorkerHealth health = heartbeat_.fault().empty() ? WorkerHealth::kHealthy : WorkerHealth::kFaulty;
  if (is_drained) {
    const bool has_work = !leases_.empty() || !heartbeat_.batches().empty() ||
                          heartbeat_.spool_bytes() > 0 ||
                          std::ranges::any_of(heartbeat_.slots(), &v1::SlotReport::has_program);
    health = has_work ? WorkerHealth::kDraining : WorkerHealth::kDrained;
  }
  const auto busy_count =
      std::ranges::count_if(leases_, [](const auto& entry) { return entry.second.is_running(); }) +
      std::ranges::count_if(heartbeat_.slots(), is_running_batch);
  return {.node_name = get_name(),
          .health = is_live ? health : WorkerHealth::kUnreachable,
          .fault = heartbeat_.fault(),
          .slot_count = static_cast<uint32_t>(heartbeat_.slots_size()),
          .busy_slot_count = is_live ? static_cast<uint32_t>(busy_count) : 0,
          .schedules_per_second = is_live ? schedules_per_second_ : 0,
          .spool_bytes = heartbeat_.spool_bytes(),
          .heartbeat_age_ms = get_silence_ms(now_ms),
          .uptime_ms = heartbeat_.uptime_ms()};
}

void WorkerState::store_heartbeat(v1::HeartbeatRequest request, int64_t now_ms) {
  std::map<uint64_t, Lease> leases;
  for (v1::LeaseReport& report : *request.mutable_leases()) {
    const uint64_t lease_id = report.lease_id();
    const auto known = leases_.find(lease_id);
    leases[lease_id] = decode_lease(std::move(report),
                                    known == leases_.end() ? now_ms : known->second.start_time_ms);
  }
  leases_ = std::move(leases);
  heartbeat_ = std::move(request);
  slot_histories_.resize(heartbeat_.slots_size());
  for (int index = 0; index < heartbeat_.slots_size(); ++index) {
    slot_histories_[index].record_program(heartbeat_.slots(index).program(),
                                          get_silence_ms(now_ms));
  }
  heartbeat_time_ms_ = now_ms;

  std::erase_if(unconfirmed_commands_, [&](const auto& entry) {
    return heartbeat_.is_stopping() ||
           std::ranges::count(heartbeat_.unanswered_sequences(), entry.first) == 0;
  });
  for (const auto& [sequence, commands] : unconfirmed_commands_) predict_effects(commands, now_ms);

  const int64_t window_ms = heartbeat_.uptime_ms() - rate_start_uptime_ms_;
  if (window_ms >= kRateWindowMs) {
    schedules_per_second_ = (heartbeat_.executed_count() - rate_start_count_) * 1000 / window_ms;
    rate_start_count_ = heartbeat_.executed_count();
    rate_start_uptime_ms_ = heartbeat_.uptime_ms();
  }
}

void WorkerState::predict_effects(const v1::HeartbeatResponse& commands, int64_t now_ms) {
  for (const v1::AssignCommand& assignment : commands.assignments()) {
    v1::SlotReport& slot = *heartbeat_.mutable_slots(static_cast<int>(assignment.slot_index()));
    if (!is_same_program(slot.program(), assignment.program())) slot.Clear();
    slot.set_deepening_limit(assignment.deepening_limit());
    slot.set_interleaves_samples(assignment.interleaves_samples());
    if (assignment.has_program()) *slot.mutable_program() = assignment.program();
  }
  for (const v1::GrantCommand& grant : commands.grants()) {
    v1::SlotReport& slot = *heartbeat_.mutable_slots(static_cast<int>(grant.slot_index()));
    slot.set_is_idle(false);
    slot.set_is_warm(true);
    slot.set_is_seeking(true);
    leases_.emplace(grant.lease().lease_id(), decode_lease(grant.lease(), now_ms));
  }
  for (const v1::BatchCommand& command : commands.batches()) {
    heartbeat_.mutable_slots(static_cast<int>(command.slot_index()))->set_is_idle(false);
    *heartbeat_.add_batches() = command.batch();
  }
  for (const v1::CheckCommand& check : commands.checks())
    heartbeat_.add_check_ids(check.check_id());
  for (const v1::SplitCommand& split : commands.splits()) {
    if (const auto lease = leases_.find(split.lease_id()); lease != leases_.end()) {
      lease->second.pending_piece_count = split.piece_count() - 1;
    }
  }
}

// The items of batches are large and have no predicted effect, so they are never copied.
void WorkerState::add_commands(v1::HeartbeatResponse commands, int64_t now_ms) {
  predict_effects(commands, now_ms);
  if (!unsent_commands_) unsent_commands_.emplace();
  for (v1::BatchCommand& batch : *commands.mutable_batches()) {
    unsent_batch_items_.push_back(std::move(*batch.mutable_items()));
    batch.clear_items();
  }
  unsent_commands_->MergeFrom(commands);
}

void WorkerState::send_response(bool is_member) {
  if (!respond_) return;
  v1::HeartbeatResponse response;
  if (unsent_commands_) {
    response = unconfirmed_commands_[heartbeat_.sequence()] = *std::exchange(unsent_commands_, {});
  }
  for (int index = 0; index < response.batches_size(); ++index) {
    *response.mutable_batches(index)->mutable_items() = std::move(unsent_batch_items_[index]);
  }
  unsent_batch_items_.clear();
  response.set_is_member(is_member);
  std::exchange(respond_, nullptr)(std::move(response));
}

void WorkerRegistry::handle_heartbeat(v1::HeartbeatRequest request,
                                      Callback<v1::HeartbeatResponse> respond, bool is_member) {
  const std::string name = request.worker_name();
  if (request.slots_size() > kMaxSlotsPerWorker ||
      (workers_.size() >= kMaxWorkerCount && !workers_.contains(name))) {
    throw Error(ErrorCode::kInvalidInput, "a cluster has at most " +
                                              std::to_string(kMaxWorkerCount) + " workers of " +
                                              std::to_string(kMaxSlotsPerWorker) + " slots each");
  }
  WorkerState& worker = workers_[name];
  const bool is_new = worker.heartbeat_.incarnation() != request.incarnation() ||
                      worker.heartbeat_.slots_size() != request.slots_size();
  if (!is_new && request.sequence() < worker.heartbeat_.sequence()) {
    v1::HeartbeatResponse response;
    response.set_is_member(is_member);
    return respond(response);
  }
  worker.send_response(is_member);
  if (is_new) {
    log_info("worker joined", {{"worker", name}, {"slot_count", request.slots_size()}});
    worker = {};
  }
  worker.store_heartbeat(std::move(request), loop_.get_monotonic_time_ms());
  for (const v1::WorkerEvent& event : worker.heartbeat_.events()) {
    if (event.event_number() <= worker.last_event_number_) continue;
    worker.last_event_number_ = event.event_number();
    on_event_(name, event);
  }
  worker.respond_ = std::move(respond);
  if (is_new) worker.unsent_commands_.emplace();  // An immediate response confirms the connection.
  if (worker.heartbeat_.has_departed()) {
    log_info("worker departed", {{"worker", name}});
    worker.send_response(is_member);
  }
}

void WorkerRegistry::send_responses(bool is_member) {
  const int64_t now_ms = loop_.get_monotonic_time_ms();
  for (auto& [name, worker] : workers_) {
    if (worker.unsent_commands_ || worker.get_silence_ms(now_ms) >= kHeartbeatIntervalMs * 3 / 4) {
      worker.send_response(is_member);
    }
  }
  std::erase_if(workers_, [&](const auto& entry) {
    return entry.second.get_silence_ms(now_ms) > entry.second.get_retention_ms();
  });
}

}  // namespace heddle
