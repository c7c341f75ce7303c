// The programs of each run that one scheduling round considers, with their slots and leases.
#pragma once

#include "cluster/coordinator/active_run.h"
#include "cluster/coordinator/program_snapshot.h"

namespace heddle {

struct RunSnapshot {
  ActiveRun* run;
  std::map<uint32_t, ProgramSnapshot> programs;  // By program index.
  std::vector<SlotHandle> batch_slots;
  BatchReportMap live_batches;  // Valid until the next heartbeat.
  bool has_live_lease = false;  // Or a live batch.
  bool is_evaluated = false;    // The run is exploring and schedulable.
  bool has_new_plan = false;
};

using RunSnapshotMap = std::map<std::string_view, RunSnapshot>;

// Lists the programs that have slots or leases. evaluate_program sets the rest of their snapshots.
RunSnapshotMap collect_snapshots(const ActiveRunMap& runs, WorkerRegistry& workers,
                                 const RoundContext& context);

}  // namespace heddle
