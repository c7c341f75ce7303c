#include "cluster/coordinator/placement.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <tuple>

namespace heddle {
namespace {

// Returns the accepted index below `count` with the lowest key.
std::optional<size_t> find_best_index(size_t count, auto is_accepted, auto get_key) {
  std::optional<size_t> best;
  for (size_t index = 0; index < count; ++index) {
    if (is_accepted(index) && (!best || get_key(index) < get_key(*best))) best = index;
  }
  return best;
}

class SlotPlacer {
 public:
  explicit SlotPlacer(PlacementProblem& problem)
      : runs_(problem.runs),
        programs_(problem.programs),
        slots_(problem.slots),
        run_shares_(runs_.size()),
        program_shares_(programs_.size()) {
    compute_weights();
    compute_justified_slot_counts();
    compute_team_shares();
    for (const PlacementSlot& slot : slots_) count_slot(slot, 1);
  }

  // A worker that was silent or faulty returns with its assignments, which others have replaced.
  void release_excess_slots() {
    for (const bool is_idle : {true, false}) {
      for (PlacementSlot& slot : slots_) {
        if (!slot.is_movable || slot.is_idle != is_idle || !is_counted(slot)) continue;
        const size_t run_index = programs_[*slot.program_index].run_index;
        const uint32_t max_slots = runs_[run_index].max_slots;
        if (max_slots > 0 && run_shares_[run_index].slot_count > max_slots) {
          move_slot(slot, std::nullopt);
        }
      }
    }
  }

  void place_available_slots() {
    for (const bool is_warm : {false, true}) {
      for (PlacementSlot& slot : slots_) {
        if (slot.is_warm != is_warm || !is_available(slot)) continue;
        const auto target = find_most_loaded_program(
            [&](size_t index) { return has_unmet_demand(index) && !is_excluded(slot, index); });
        if (!target || should_stay_on_program(slot, *target)) continue;
        move_slot(slot, prefer_primary_program(slot, *target));
      }
    }
    // Spare slots download a program now, in case its demand grows.
    for (PlacementSlot& slot : slots_) {
      if (!slot.is_movable || slot.program_index) continue;
      const auto target = find_most_loaded_program(
          [&](size_t index) { return programs_[index].demand > 0 && !is_excluded(slot, index); });
      if (target) move_slot(slot, prefer_primary_program(slot, *target));
    }
  }

  void preempt_slots() {
    while (team_shares_.size() > 1 && move_slot_between_teams()) {
    }
    for (size_t team_index = 0; team_index < team_shares_.size(); ++team_index) {
      while (move_slot_between_runs(team_index)) {
      }
    }
    for (size_t run_index = 0; run_index < runs_.size(); ++run_index) {
      while (move_slot_within_run(run_index)) {
      }
    }
  }

 private:
  struct Share {
    double weight = 1;
    double slot_count = 0;
    double service_ms = 0;

    // A lower key gets the next slot.
    std::tuple<double, double> get_priority_key() const {
      return {slot_count / weight, service_ms};
    }
    // A lower key loses a slot first.
    std::tuple<double, double> get_source_key() const {
      return {(1 - slot_count) / weight, -service_ms};
    }
  };

  void compute_weights() {
    std::vector<std::vector<double>> known_weights(runs_.size());
    for (const PlacementProgram& program : programs_) {
      if (program.demand > 0 && program.remaining_core_ms) {
        known_weights[program.run_index].push_back(*program.remaining_core_ms);
      }
    }
    for (size_t index = 0; index < runs_.size(); ++index) {
      run_shares_[index].weight = runs_[index].priority;
      run_shares_[index].service_ms =
          static_cast<double>(runs_[index].other_service_core_ms) / runs_[index].priority;
      std::ranges::sort(known_weights[index]);
    }
    for (size_t index = 0; index < programs_.size(); ++index) {
      const PlacementProgram& program = programs_[index];
      const std::vector<double>& known = known_weights[program.run_index];
      const double median = known.empty() ? 0 : known[(known.size() - 1) / 2];
      Share& share = program_shares_[index];
      const double remaining_ms = program.remaining_core_ms.value_or(median);
      const bool is_trusted = remaining_ms <= kTuning.placement.max_trusted_extrapolation *
                                                  static_cast<double>(program.service_core_ms);
      const double max_weight = is_trusted ? INFINITY : kTuning.placement.max_weight_ratio * median;
      share.weight = std::max(1.0, std::min(remaining_ms, max_weight));
      share.service_ms = static_cast<double>(program.service_core_ms);
      run_shares_[program.run_index].service_ms +=
          share.service_ms / runs_[program.run_index].priority;
    }
  }

  void compute_team_shares() {
    std::map<std::string_view, size_t> indexes;
    for (size_t run_index = 0; run_index < runs_.size(); ++run_index) {
      team_indexes_.push_back(
          indexes.emplace(runs_[run_index].team_name, indexes.size()).first->second);
      team_shares_.resize(indexes.size());
      team_shares_[team_indexes_.back()].service_ms +=
          run_shares_[run_index].service_ms * runs_[run_index].priority;
    }
  }

  void compute_justified_slot_counts() {
    std::vector<double> remaining_ms(runs_.size());
    std::vector<double> service_ms(runs_.size());
    for (const PlacementProgram& program : programs_) {
      remaining_ms[program.run_index] += program.remaining_core_ms.value_or(INFINITY);
      service_ms[program.run_index] += static_cast<double>(program.service_core_ms);
    }
    for (size_t index = 0; index < runs_.size(); ++index) {
      const double used_ms =
          service_ms[index] + static_cast<double>(runs_[index].other_service_core_ms);
      justified_slot_counts_.push_back(
          std::clamp(remaining_ms[index] / kTuning.placement.work_per_slot_ms,
                     1 + used_ms / kTuning.placement.max_service_per_added_slot_ms,
                     kTuning.placement.max_initial_slot_count +
                         used_ms / kTuning.placement.min_service_per_added_slot_ms));
    }
  }

  // Such a run gets only the slots that no other run can use.
  bool is_saturated(size_t run_index) const {
    return run_shares_[run_index].slot_count >= justified_slot_counts_[run_index];
  }

  // Returns the program whose executor `slot` retains, if that has the run and the rank of
  // `target_index` and can use the slot, and otherwise `target_index`.
  size_t prefer_primary_program(const PlacementSlot& slot, size_t target_index) const {
    const size_t index = slot.primary_program_index.value_or(target_index);
    if (index == slot.program_index) return target_index;
    const bool is_equivalent = programs_[index].run_index == programs_[target_index].run_index &&
                               programs_[index].rank <= programs_[target_index].rank;
    // The demand of a long program is low while the size of a new range is unknown.
    const bool has_work = has_unmet_demand(index) || is_long(index);
    return is_equivalent && has_work && !is_excluded(slot, index) ? index : target_index;
  }

  // Whether `slot` should wait for a range of its long program, whose demand is low only while
  // the size of a range is unknown, instead of starting an executor for an equivalent program.
  bool should_stay_on_program(const PlacementSlot& slot, size_t target_index) const {
    if (!is_counted(slot) || !slot.is_warm || !is_long(*slot.program_index)) return false;
    const PlacementProgram& program = programs_[*slot.program_index];
    const PlacementProgram& target = programs_[target_index];
    return program.run_index == target.run_index && program.rank <= target.rank &&
           program_shares_[target_index].slot_count > 0;
  }

  bool is_excluded(const PlacementSlot& slot, size_t program_index) const {
    const std::set<std::string>& excluded = programs_[program_index].excluded_workers;
    return !excluded.empty() && excluded.contains(std::string(slot.worker_name));
  }

  bool is_counted(const PlacementSlot& slot) const {
    const bool is_busy = slot.is_warm && !slot.is_idle;
    return slot.program_index && (is_busy || !is_excluded(slot, *slot.program_index));
  }

  bool is_available(const PlacementSlot& slot) const {
    if (!slot.is_movable) return false;
    if (!is_counted(slot)) return true;
    const size_t index = *slot.program_index;
    return slot.is_idle &&
           program_shares_[index].slot_count > static_cast<double>(programs_[index].demand);
  }

  bool has_unmet_demand(size_t index) const {
    return program_shares_[index].slot_count < static_cast<double>(programs_[index].demand);
  }

  bool is_long(size_t index) const {
    return programs_[index].demand > 0 &&
           programs_[index].remaining_core_ms >
               kTuning.placement.min_rebalanced_work_ms * program_shares_[index].slot_count;
  }

  bool is_nearly_finished(size_t index) const {
    const PlacementProgram& program = programs_[index];
    return program.remaining_core_ms &&
           *program.remaining_core_ms < kTuning.placement.nearly_finished_startup_count *
                                            static_cast<double>(program.startup_ms) *
                                            program_shares_[index].slot_count;
  }

  // Lower comes first, within a run. Rank 0 always comes first, because it has a deadline to
  // meet.
  auto get_program_priority_key(size_t index) const {
    const uint32_t rank = programs_[index].rank;
    const Share& share = program_shares_[index];
    return std::tuple(rank > 0, is_nearly_finished(index), rank, share.slot_count / share.weight,
                      programs_[index].order_ms, share.service_ms);
  }

  void count_slot(const PlacementSlot& slot, int change) {
    if (!is_counted(slot)) return;
    program_shares_[*slot.program_index].slot_count += change;
    run_shares_[programs_[*slot.program_index].run_index].slot_count += change;
    team_shares_[team_indexes_[programs_[*slot.program_index].run_index]].slot_count += change;
  }

  void move_slot(PlacementSlot& slot, std::optional<size_t> program_index) {
    count_slot(slot, -1);
    slot = {.worker_name = slot.worker_name, .program_index = program_index, .is_movable = false};
    count_slot(slot, 1);
  }

  // Considers only the runs that are below their slot limits.
  template <typename Predicate>
  std::optional<size_t> find_most_loaded_program(Predicate is_accepted) const {
    return find_best_index(
        programs_.size(),
        [&](size_t index) {
          const size_t run_index = programs_[index].run_index;
          const uint32_t max_slots = runs_[run_index].max_slots;
          return is_accepted(index) &&
                 (max_slots == 0 || run_shares_[run_index].slot_count < max_slots);
        },
        [&](size_t index) {
          const size_t run_index = programs_[index].run_index;
          return std::tuple(is_saturated(run_index),
                            team_shares_[team_indexes_[run_index]].get_priority_key(),
                            run_shares_[run_index].get_priority_key(), run_index,
                            get_program_priority_key(index));
        });
  }

  std::optional<size_t> find_source_program(size_t run_index) const {
    return find_best_index(
        programs_.size(),
        [&](size_t index) {
          return programs_[index].run_index == run_index && program_shares_[index].slot_count > 0;
        },
        [&](size_t index) {
          return std::pair(-int64_t{programs_[index].rank},
                           program_shares_[index].get_source_key());
        });
  }

  // Moves the slot that loses least. Returns false if none can move. Successive short runs get the
  // same slots, whose workers may have their files, from any program of the source's run and rank.
  bool transfer_slot(size_t source_index, size_t target_index) {
    const PlacementProgram& source = programs_[source_index];
    const auto is_preferred = [&](const PlacementSlot& slot) {
      const PlacementProgram& program = programs_[*slot.program_index];
      return slot.has_served_other_run && source.run_index != programs_[target_index].run_index &&
             program.run_index == source.run_index && program.rank == source.rank &&
             program_shares_[*slot.program_index].slot_count > 1;
    };
    const auto slot_index = find_best_index(
        slots_.size(),
        [&](size_t index) {
          const PlacementSlot& slot = slots_[index];
          return slot.is_movable && slot.program_index &&
                 (slot.program_index == source_index || is_preferred(slot)) &&
                 !is_excluded(slot, target_index);
        },
        [&](size_t index) {
          // A program's first slot runs its estimates, which would delay the move.
          const PlacementSlot& slot = slots_[index];
          return std::tuple(!slot.is_idle, slot.is_warm, !is_preferred(slot),
                            slots_.size() - index);
        });
    if (!slot_index) return false;
    PlacementSlot& slot = slots_[*slot_index];
    move_slot(slot, prefer_primary_program(slot, target_index));
    return true;
  }

  static bool is_starved(const Share& target, const Share& source, int64_t time_slice_ms) {
    return target.slot_count == 0 &&
           (source.slot_count > 1 ||
            source.service_ms > 2 * target.service_ms + static_cast<double>(time_slice_ms));
  }

  static bool is_imbalanced(const Share& target, const Share& source, double ratio) {
    return ratio * (target.slot_count + 1) / target.weight <=
           (source.slot_count - 1) / source.weight;
  }

  // The most loaded program that an accepted run has, if that run may take busy slots.
  std::optional<size_t> find_preempting_program(auto is_accepted_run) const {
    const auto target = find_most_loaded_program([&](size_t index) {
      return has_unmet_demand(index) && is_accepted_run(programs_[index].run_index);
    });
    return target && !is_saturated(programs_[*target].run_index) ? target : std::nullopt;
  }

  std::optional<size_t> find_source_run(auto is_accepted_run) const {
    return find_best_index(
        runs_.size(),
        [&](size_t index) { return is_accepted_run(index) && run_shares_[index].slot_count > 0; },
        [&](size_t index) {
          return std::pair(team_shares_[team_indexes_[index]].get_source_key(),
                           run_shares_[index].get_source_key());
        });
  }

  // The shares are those of two teams or of two runs.
  bool transfer_slot_if_unfair(size_t source_run_index, const Share& source_share,
                               size_t target_index, const Share& share) {
    const int64_t time_slice_ms = runs_[programs_[target_index].run_index].time_slice_ms / 10;
    return (is_starved(share, source_share, time_slice_ms) ||
            is_imbalanced(share, source_share, 1)) &&
           transfer_slot(*find_source_program(source_run_index), target_index);
  }

  bool move_slot_between_teams() {
    const auto target = find_preempting_program([](size_t) { return true; });
    if (!target) return false;
    const size_t team_index = team_indexes_[programs_[*target].run_index];
    const auto source =
        find_source_run([&](size_t index) { return team_indexes_[index] != team_index; });
    return source && transfer_slot_if_unfair(*source, team_shares_[team_indexes_[*source]], *target,
                                             team_shares_[team_index]);
  }

  bool move_slot_between_runs(size_t team_index) {
    const auto is_in_team = [&](size_t index) { return team_indexes_[index] == team_index; };
    const auto target = find_preempting_program(is_in_team);
    if (!target) return false;
    const size_t run_index = programs_[*target].run_index;
    const auto source =
        find_source_run([&](size_t index) { return index != run_index && is_in_team(index); });
    return source &&
           transfer_slot_if_unfair(*source, run_shares_[*source], *target, run_shares_[run_index]);
  }

  bool move_slot_within_run(size_t run_index) {
    const auto target = find_best_index(
        programs_.size(),
        [&](size_t index) {
          return programs_[index].run_index == run_index && has_unmet_demand(index);
        },
        [&](size_t index) { return get_program_priority_key(index); });
    const auto source = find_source_program(run_index);
    if (!target || !source) return false;
    if (programs_[*target].rank != programs_[*source].rank) {
      return programs_[*target].rank < programs_[*source].rank && !is_nearly_finished(*target) &&
             transfer_slot(*source, *target);
    }
    const Share& share = program_shares_[*target];
    const Share& source_share = program_shares_[*source];
    const bool is_source_new =
        source_share.service_ms <
        kTuning.placement.max_rebalanced_service_ms * source_share.slot_count;
    // A program keeps its only slot if it is the cheaper one, or will soon finish.
    const int64_t time_slice_ms = runs_[run_index].time_slice_ms;
    const bool may_yield =
        source_share.slot_count > 1 ||
        programs_[*source].order_ms >
            std::max(programs_[*target].order_ms, static_cast<double>(time_slice_ms));
    return ((may_yield && is_starved(share, source_share, time_slice_ms)) ||
            (is_long(*target) && is_source_new &&
             is_imbalanced(share, source_share, kTuning.placement.imbalance_ratio))) &&
           transfer_slot(*source, *target);
  }

  const std::vector<PlacementRun>& runs_;
  const std::vector<PlacementProgram>& programs_;
  std::vector<PlacementSlot>& slots_;
  std::vector<size_t> team_indexes_;  // By run.
  std::vector<Share> team_shares_;
  std::vector<Share> run_shares_;
  std::vector<Share> program_shares_;
  std::vector<double> justified_slot_counts_;  // By run.
};

}  // namespace

void place_slots(PlacementProblem& problem, bool allow_preemption) {
  SlotPlacer placer(problem);
  placer.release_excess_slots();
  placer.place_available_slots();
  if (allow_preemption) placer.preempt_slots();
}

}  // namespace heddle
