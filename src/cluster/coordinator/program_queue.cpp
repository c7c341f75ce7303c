#include "cluster/coordinator/program_queue.h"

#include <algorithm>

namespace heddle {

void ProgramQueue::start_queue(bool uses_batches) {
  uses_batches_ = uses_batches;
  entries_.resize(programs_.size());
  for (auto index = static_cast<uint32_t>(programs_.size()); index-- > 0;) {
    uses_batches ? enqueue_new_program(index) : add_to_plan(index);
  }
}

void ProgramQueue::add_to_plan(uint32_t program_index) {
  if (std::exchange(entries_[program_index].is_planned, true)) return;
  planned_indexes_.push_back(program_index);
  is_plan_stale_ = true;
}

void ProgramQueue::mark_estimated(uint32_t program_index) {
  if (is_started()) add_to_plan(program_index);
  is_plan_stale_ = true;
}

void ProgramQueue::enqueue_new_program(uint32_t program_index) {
  if (!std::exchange(entries_[program_index].is_new, true)) new_indexes_.push_front(program_index);
}

bool ProgramQueue::is_plan_due(bool is_periodic, int64_t now_ms) const {
  const bool is_exhausted = count_batchable_programs() == 0 && slot_order_.empty();
  return now_ms >= next_plan_time_ms_ ? is_periodic || is_plan_stale_
                                      : is_plan_stale_ && is_exhausted;
}

void ProgramQueue::update_plan(const RunCapacity& capacity, int64_t now_ms) {
  std::erase_if(planned_indexes_, [this](uint32_t index) { return entries_[index].is_finished; });
  std::ranges::sort(planned_indexes_);
  std::vector<PlannedProgram> planned;
  planned.reserve(planned_indexes_.size());
  for (const uint32_t index : planned_indexes_) planned.push_back(programs_[index].describe_work());
  plan_programs(planned, capacity);

  std::vector<std::tuple<uint32_t, double, uint32_t>> order;
  order.reserve(planned.size());
  for (size_t position = 0; const uint32_t index : planned_indexes_) {
    const ProgramPlan& plan = planned[position++].plan;
    programs_[index].set_plan(plan);
    order.emplace_back(plan.rank, plan.order_ms, index);
  }
  std::ranges::sort(order);
  batch_order_.clear();
  slot_order_.clear();
  for (const auto& [rank, order_ms, index] : order) {
    const ProgramState& program = programs_[index];
    const bool is_short =
        std::max(program.get_plan().unit_core_ms, order_ms) <= kTuning.batches.max_unit_ms;
    const bool is_batched =
        uses_batches_ && is_short && program.is_batchable && !entries_[index].is_assigned;
    (is_batched ? batch_order_ : slot_order_).push_back(index);
  }
  is_plan_stale_ = false;
  is_plan_new_ = true;
  next_plan_time_ms_ = now_ms + static_cast<int64_t>(kTuning.rounds.plan_interval_per_program_ms *
                                                     static_cast<double>(order.size()));
}

// Programs that wait for a retry must not hide the others, and may be many. So they do not count,
// and in a long order they are evaluated only once per plan.
void ProgramQueue::select_programs(size_t count, std::map<uint32_t, ProgramSnapshot>& snapshots) {
  for (const uint32_t index : std::exchange(changed_indexes_, {})) {
    snapshots[index].program = &programs_[index];
  }
  const bool includes_retries = std::exchange(is_plan_new_, false) || slot_order_.size() <= count;
  for (auto index = slot_order_.begin(); index != slot_order_.end() && count > 0;) {
    const Entry& entry = entries_[*index];
    if (entry.is_finished) {
      index = slot_order_.erase(index);
      continue;
    }
    if (entry.batch_count == 0 && (includes_retries || !entry.awaits_retry)) {
      ProgramSnapshot& snapshot = snapshots[*index];
      snapshot.program = &programs_[*index];
      snapshot.accepts_slots = true;
      count -= !entry.awaits_retry;
    }
    ++index;
  }
}

void ProgramQueue::record_snapshot(uint32_t program_index, const ProgramSnapshot& snapshot) {
  Entry& entry = entries_[program_index];
  if (snapshot.program->is_finished) {
    finished_count_ += !std::exchange(entry.is_finished, true);
    return;
  }
  entry.is_assigned = !snapshot.slots.empty() || !snapshot.leases.empty();
  entry.awaits_retry = snapshot.awaits_retry();
  // A restarted worker's slots and leases vanish without an event.
  if (entry.is_assigned || snapshot.awaits_refresh) mark_changed(program_index);
  if (entry.is_assigned || !snapshot.program->is_batchable) {
    add_to_plan(program_index);
  } else if (!entry.is_planned && entry.batch_count == 0 && !snapshot.awaits_refresh) {
    enqueue_new_program(program_index);
  }
}

bool ProgramQueue::is_free_for_batch(uint32_t program_index) const {
  const Entry& entry = entries_[program_index];
  return !entry.is_finished && !entry.is_assigned && entry.batch_count == 0 &&
         programs_[program_index].is_batchable;
}

std::optional<uint32_t> ProgramQueue::find_batchable_program() {
  for (; count_batchable_programs() > 0; pop_batchable_program()) {
    const bool is_new = !new_indexes_.empty();
    const uint32_t index = is_new ? new_indexes_.front() : batch_order_.front();
    if (is_free_for_batch(index) && is_new != entries_[index].is_planned) return index;
  }
  return std::nullopt;
}

void ProgramQueue::pop_batchable_program() {
  if (new_indexes_.empty()) return batch_order_.pop_front();
  entries_[new_indexes_.front()].is_new = false;
  new_indexes_.pop_front();
}

// If its item has left no work, the program is skipped at the front of the queue.
void ProgramQueue::release_program(uint32_t program_index) {
  Entry& entry = entries_[program_index];
  if (--entry.batch_count > 0 || entry.is_finished) return;
  if (entry.is_planned) {
    is_plan_stale_ = true;
  } else {
    enqueue_new_program(program_index);
  }
}

}  // namespace heddle
