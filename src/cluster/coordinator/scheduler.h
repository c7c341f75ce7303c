// Turns the workers' heartbeats and the ledger's coverage into commands, in rounds. A round starts
// from the current state alone, so a lost command or event is corrected by a later round.
#pragma once

#include "base/metrics.h"
#include "cluster/coordinator/active_run.h"
#include "cluster/coordinator/program_survey.h"

namespace heddle {

using ActiveRunMap = std::map<std::string, std::unique_ptr<ActiveRun>>;

// Returns null unless `reference` names a program of an unsealed run's current generation.
ProgramState* find_program(const ActiveRunMap& runs, const v1::ProgramReference& reference);

inline bool is_spare_slot(const v1::SlotReport& slot) {
  return slot.is_idle() || !slot.has_program();
}

class Scheduler {
 public:
  Scheduler(EventLoop& loop, const CoordinatorOptions& options, const Catalog& catalog,
            Membership& membership, WorkerRegistry& workers, const ActiveRunMap& runs);

  // Runs a round soon. Requests are coalesced.
  void request_round();

  // Whether the last round found a spare slot. If not, periodic rounds suffice until one appears.
  bool has_spare_slot() const { return has_spare_slot_ && !runs_.empty(); }
  // The slots of the workers that accept work.
  uint32_t get_slot_count() const { return slot_count_; }
  // The slots that `run` can expect to have.
  double get_fair_slot_count(const ActiveRun& run) const;
  uint64_t get_grant_count() const { return grant_count_; }

 private:
  struct RunSurvey {
    ActiveRun* run;
    std::vector<ProgramSurvey> programs;
    bool has_live_lease = false;
    bool has_new_plan = false;
  };
  using RunSurveyMap = std::map<std::string_view, RunSurvey>;

  void run_periodic_round();
  // Only a periodic round takes work away from busy slots.
  void run_round(bool is_periodic);
  RoundContext update_workers();
  void update_eligibility(int64_t now_ms);
  RunSurveyMap survey_runs(const RoundContext& context, bool is_periodic);
  void plan_run(RunSurvey& survey) const;
  void assign_programs(const RunSurveyMap& surveys, const RoundContext& context,
                       bool allow_preemption);

  const CoordinatorOptions& options_;
  const Catalog& catalog_;
  Membership& membership_;
  WorkerRegistry& workers_;
  const ActiveRunMap& runs_;

  std::map<std::string, int64_t> absent_round_counts_;  // By worker name.
  bool is_round_scheduled_ = false;
  bool has_spare_slot_ = false;
  int64_t next_round_time_ms_ = 0;
  int64_t partial_connection_start_ms_ = 0;  // Of Eligibility::kOnlyPartlyConnectedWorkers.
  uint32_t slot_count_ = 0;
  uint64_t grant_count_ = 0;
  Counter grant_counter_{"heddle_coordinator_grants_total", "Ranges leased to workers."};
  Gauge slot_gauge_{"heddle_coordinator_slots", "Slots of the workers that accept work."};
  Gauge busy_slot_gauge_{"heddle_coordinator_busy_slots", "Slots that execute a range."};
  Gauge run_gauge_{"heddle_coordinator_active_runs", "Runs that are not sealed."};
  TaskScope scope_;
};

}  // namespace heddle
