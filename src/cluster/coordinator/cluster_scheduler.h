// Turns the workers' heartbeats and the ledger's coverage into commands, in rounds. A round starts
// from the current state alone, so a lost command or event is corrected by a later round.
#pragma once

#include "base/metrics.h"
#include "cluster/coordinator/run_snapshot.h"
#include "cluster/coordinator/worker_availability.h"

namespace heddle {

class ClusterScheduler {
 public:
  ClusterScheduler(EventLoop& loop, const CoordinatorOptions& options, const Catalog& catalog,
                   Membership& membership, WorkerRegistry& workers, const ActiveRunMap& runs);

  // Runs a round soon. Requests are coalesced.
  void request_round();

  // Whether the last round found a spare slot. If not, periodic rounds suffice until one appears.
  bool has_spare_slot() const { return availability_.get_spare_slot_count() > 0 && !runs_.empty(); }
  // The slots of the workers that accept work.
  uint32_t get_slot_count() const { return availability_.get_slot_count(); }
  // The slots that `run` can expect to have.
  double get_fair_slot_count(const ActiveRun& run) const;
  uint64_t get_grant_count() const { return grant_count_; }

 private:
  void run_periodic_round();
  // Only a periodic round takes work away from busy slots.
  void run_round(bool is_periodic);
  RoundContext begin_round();
  bool is_leader() const { return membership_.is_leader() && catalog_.is_loaded(); }
  bool uses_batches(const ActiveRun& run) const;
  RunCapacity estimate_capacity(const ActiveRun& run) const;
  void evaluate_run(RunSnapshot& snapshot, const RoundContext& context, bool is_periodic) const;
  // Sends the commands for the slots that `snapshot` lists. Returns the size of its work, in items.
  int64_t command_slots(const RunSnapshot& snapshot, const RoundContext& context, bool is_periodic);

  const CoordinatorOptions& options_;
  const Catalog& catalog_;
  Membership& membership_;
  WorkerRegistry& workers_;
  const ActiveRunMap& runs_;

  WorkerAvailability availability_;
  bool is_round_scheduled_ = false;
  int64_t age_ms_ = 0;  // As in RoundContext.
  int64_t next_round_time_ms_ = 0;
  uint64_t grant_count_ = 0;
  Counter grant_counter_{"heddle_coordinator_grants_total", "Ranges leased to workers."};
  Gauge slot_gauge_{"heddle_coordinator_slots", "Slots of the workers that accept work."};
  Gauge busy_slot_gauge_{"heddle_coordinator_busy_slots", "Slots that execute a range."};
  Gauge run_gauge_{"heddle_coordinator_active_runs", "Runs that are not sealed."};
  TaskScope scope_;
};

}  // namespace heddle
