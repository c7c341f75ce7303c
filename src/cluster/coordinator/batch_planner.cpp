#include "cluster/coordinator/batch_planner.h"

#include <algorithm>
#include <cmath>

namespace heddle {
namespace {

constexpr uint64_t kMeanItemWindowCount = 256;

void add_leases(std::vector<v1::LeaseReport> leases,
                google::protobuf::RepeatedPtrField<v1::LeaseReport>& destination) {
  leases.resize(std::min(leases.size(), kTuning.batches.max_leases_per_item));
  for (v1::LeaseReport& lease : leases) destination.Add(std::move(lease));
}

}  // namespace

BatchPlanner::BatchPlanner(const RunInfo& run, std::vector<ProgramState>& programs,
                           ProgramQueue& queue)
    : programs_(programs), queue_(queue) {
  v1::ProgramReference& reference = *assignment_.mutable_program();
  reference.set_run_id(run.run_id);
  reference.set_generation(run.generation);
  reference.set_program_index(kBatchProgramIndex);
}

void BatchPlanner::hold_batch(const v1::BatchReport& batch) {
  const auto [entry, is_new] = held_indexes_.try_emplace(batch.batch_id());
  if (!is_new) return;
  for (const uint32_t index : batch.program_indexes()) {
    if (index < programs_.size()) queue_.hold_program(entry->second.emplace_back(index));
  }
}

void BatchPlanner::update_batches(const BatchReportMap& live_batches) {
  for (const auto& [batch_id, batch] : live_batches) hold_batch(*batch);
  std::erase_if(held_indexes_, [&](const auto& entry) {
    if (live_batches.contains(entry.first)) return false;
    // In reverse, since each goes to the front of the queue.
    std::for_each(entry.second.rbegin(), entry.second.rend(),
                  [this](uint32_t index) { queue_.release_program(index); });
    return true;
  });
}

void BatchPlanner::record_outcome(const std::string& worker_name,
                                  const v1::AcknowledgedBatch& batch, int64_t now_ms) {
  bool has_failure = false;
  for (const v1::BatchItemReport& item : batch.items()) {
    const double weight = 1 / static_cast<double>(std::min(++item_count_, kMeanItemWindowCount));
    const double time_ms = std::max(static_cast<double>(item.busy_time_us()), 1.0) / 1000;
    mean_item_ms_ += weight * (time_ms - mean_item_ms_);
    has_failure |= std::ranges::any_of(item.leases(), &v1::LeaseReport::has_transient_failure);
  }
  if (has_failure) {
    failures_[worker_name] = {failures_[worker_name].count + 1, now_ms};
  } else if (!batch.items().empty()) {
    failures_.erase(worker_name);
    last_successful_worker_ = worker_name;
  }
}

// If every worker fails, the programs are at fault.
std::set<std::string> BatchPlanner::list_failing_workers(int64_t now_ms) const {
  std::set<std::string> names;
  if (last_successful_worker_.empty() || failures_.contains(last_successful_worker_)) return names;
  for (const auto& [name, failures] : failures_) {
    if (failures.count >= kTuning.batches.max_failures_in_a_row &&
        now_ms - failures.time_ms < kTuning.batches.worker_exclusion_ms) {
      names.insert(name);
    }
  }
  return names;
}

v1::BatchItem BatchPlanner::make_item(uint32_t program_index, double equal_share_ms) const {
  const ProgramState& program = programs_[program_index];
  v1::BatchItem item;
  const bool is_measured = queue_.is_planned(program_index) && program.get_tree_estimate();
  const uint32_t max_length = is_measured && program.get_plan().is_unit_a_length
                                  ? program.get_next_length()
                                  : program.get_sweep_length();
  add_leases(program.list_open_leases(max_length), *item.mutable_leases());
  if (item.leases().empty()) return item;
  if (!is_measured && program.get_next_length() == 1 && max_length > 1) {
    add_leases(program.list_open_leases(1), *item.mutable_first_length_leases());
  }
  *item.mutable_assignment() = program.get_assignment();
  item.set_equal_share_ms(std::llround(std::min<double>(equal_share_ms, kMaxRangeDurationMs)));
  item.set_budget_ms(std::llround(
      is_measured ? kTuning.batches.max_budget_ms
                  : std::clamp(kTuning.batches.first_item_share * equal_share_ms,
                               kTuning.batches.min_budget_ms, kTuning.batches.max_budget_ms)));
  return item;
}

std::optional<std::pair<uint32_t, v1::BatchItem>> BatchPlanner::find_next_item(
    double equal_share_ms) {
  while (const std::optional<uint32_t> index = queue_.find_batchable_program()) {
    v1::BatchItem item = make_item(*index, equal_share_ms);
    if (!item.leases().empty()) return std::pair(*index, std::move(item));
    queue_.pop_batchable_program();
  }
  return std::nullopt;
}

size_t BatchPlanner::grant_batches(const std::vector<SlotHandle>& slots,
                                   const RunCapacity& capacity, const RoundContext& context) {
  const SchedulingTuning::Batches& tuning = kTuning.batches;
  const std::set<std::string> failing_workers = list_failing_workers(context.now_ms);
  const double share_ms = capacity.get_equal_share_ms();
  size_t batch_count = 0;
  for (const SlotHandle& slot : slots) {
    if (!slot.get_report().is_idle() || !slot.worker->accepts_commands() ||
        failing_workers.contains(slot.worker->get_name())) {
      continue;
    }
    // Batches shrink towards the end of the queue, so that all slots finish together.
    const double queued_ms = mean_item_ms_ * static_cast<double>(queue_.count_batchable_programs());
    const double duration_ms = std::min(
        queued_ms / (2 * context.slot_count),
        std::max(tuning.min_duration_ms, tuning.duration_per_slot_ms * context.slot_count));
    v1::HeartbeatResponse commands;
    v1::BatchCommand& command = *commands.add_batches();
    v1::BatchReport& batch = *command.mutable_batch();
    double planned_ms = 0;
    do {
      auto next = find_next_item(share_ms);
      if (!next) break;
      queue_.pop_batchable_program();
      batch.add_program_indexes(next->first);
      *command.add_items() = std::move(next->second);
      planned_ms += std::max(mean_item_ms_, programs_[next->first].get_plan().unit_core_ms);
    } while (planned_ms < duration_ms &&
             std::cmp_less(command.items_size(), tuning.max_item_count));
    if (command.items().empty()) break;

    command.set_slot_index(slot.slot_index);
    command.set_time_limit_ms(std::llround(2 * duration_ms));
    command.set_item_timeout_ms(
        std::llround(std::max(std::clamp(share_ms, tuning.min_timeout_ms, tuning.max_timeout_ms),
                              tuning.mean_items_per_timeout * mean_item_ms_)));
    batch.set_batch_id(context.loop.generate_random_number());
    *batch.mutable_program() = assignment_.program();
    hold_batch(batch);
    slot.worker->add_commands(std::move(commands), context.now_ms);
    ++batch_count;
  }
  return batch_count;
}

std::optional<PlacementProgram> BatchPlanner::describe_demand(const std::vector<SlotHandle>& slots,
                                                              const RoundContext& context) {
  PlacementProgram description;
  description.demand = std::ranges::count_if(
      slots, [](const SlotHandle& slot) { return !slot.get_report().is_idle(); });
  const auto next = find_next_item(0);
  if (!next) return description.demand == 0 ? std::nullopt : std::optional(description);
  const size_t queued_count = queue_.count_batchable_programs();
  description.demand += queued_count;
  if (mean_item_ms_ > 0) {
    description.remaining_core_ms = mean_item_ms_ * static_cast<double>(queued_count);
  }
  description.rank = programs_[next->first].get_plan().rank;
  description.excluded_workers = list_failing_workers(context.now_ms);
  return description;
}

}  // namespace heddle
