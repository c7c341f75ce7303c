#include "cluster/coordinator/worker_availability.h"

#include <algorithm>

#include "cluster/coordinator/scheduling_tuning.h"

namespace heddle {

WorkerAvailability::WorkerAvailability(const CoordinatorOptions& options, const Catalog& catalog,
                                       Membership& membership, WorkerRegistry& workers)
    : options_(options), catalog_(catalog), membership_(membership), workers_(workers) {
  for (const std::string& name : options.worker_names) absent_times_ms_[name] = 0;
}

const std::string* WorkerAvailability::find_unreachable_owner(const WorkerState& worker) const {
  const auto& failing_names = worker.get_heartbeat().failing_coordinator_names();
  const std::vector<std::string>& owner_names = membership_.get_owner_names();
  const auto owner = std::find_first_of(owner_names.begin(), owner_names.end(),
                                        failing_names.begin(), failing_names.end());
  return owner == owner_names.end() ? nullptr : &*owner;
}

void WorkerAvailability::advance_absences() {
  for (auto& [name, time_ms] : absent_times_ms_) time_ms += kTuning.rounds.period_ms;
  std::erase_if(absent_times_ms_, [](const auto& entry) {
    return entry.second > kTuning.retries.absent_worker_timeout_ms;
  });
}

void WorkerAvailability::update_workers(int64_t now_ms) {
  const bool is_member = membership_.is_member();
  slot_count_ = spare_slot_count_ = 0;
  retry_candidates_ = {};
  auto absence = absent_times_ms_.begin();
  for (auto& [name, worker] : workers_.get_workers()) {
    worker.is_live = worker.get_silence_ms(now_ms) <= options_.lease_timeout_ms &&
                     !worker.get_heartbeat().has_departed();
    worker.is_drained =
        catalog_.find_drain(name) != nullptr || worker.get_heartbeat().is_stopping();
    // Without its metadata lease this coordinator may be stale, and yields to any that has one.
    worker.is_commandable = (is_member || !worker.get_heartbeat().has_member_coordinator()) &&
                            !worker.get_heartbeat().is_link_failing();
    worker.reaches_all_owners = find_unreachable_owner(worker) == nullptr;
    if (worker.accepts_work()) {
      slot_count_ += worker.get_heartbeat().slots_size();
      spare_slot_count_ += std::ranges::count_if(worker.get_heartbeat().slots(), is_spare_slot);
    }
    if (worker.is_in_pool()) {
      if (!worker.is_drained && !worker.is_forgotten(now_ms))
        retry_candidates_.names.push_back(name);
    } else if (worker.is_live) {
      absence = std::next(absent_times_ms_.insert_or_assign(absence, name, 0));
    }
    retry_candidates_.live_count += worker.is_live && !worker.is_drained;
  }
  for (const auto& [name, time_ms] : absent_times_ms_) {
    if (catalog_.find_drain(name) == nullptr) retry_candidates_.names.push_back(name);
  }
}

// A run with one slot needs a worker that reaches all owners. If there is none, the owner with the
// last name yields. Each coordinator considers only the owners before it, so this converges.
void WorkerAvailability::update_eligibility(bool reaches_storage, int64_t now_ms) {
  Eligibility eligibility = Eligibility::kNoWorker;
  for (const auto& [name, worker] : workers_.get_workers()) {
    if (!worker.is_live || worker.get_heartbeat().is_link_failing()) continue;
    const std::string* owner = find_unreachable_owner(worker);
    const bool is_partly_connected = owner != nullptr && *owner < options_.node_name;
    eligibility =
        std::max(eligibility, worker.is_drained     ? Eligibility::kOnlyDrainedWorkers
                              : is_partly_connected ? Eligibility::kOnlyPartlyConnectedWorkers
                                                    : Eligibility::kEligible);
  }
  if (eligibility != Eligibility::kOnlyPartlyConnectedWorkers) {
    partial_connection_start_ms_ = now_ms;
  } else if (now_ms - partial_connection_start_ms_ <=
             options_.lease_timeout_ms + options_.membership_ttl_ms) {
    // An owner that has failed, or that no worker reaches, loses its partitions within this time.
    eligibility = Eligibility::kEligible;
  }
  membership_.set_eligibility(reaches_storage ? eligibility : Eligibility::kStandby);
}

}  // namespace heddle
