#include "cluster/coordinator/run_snapshot.h"

namespace heddle {
namespace {

RunSnapshot* find_run_snapshot(RunSnapshotMap& snapshots, const v1::ProgramReference& reference) {
  const auto entry = snapshots.find(reference.run_id());
  if (entry == snapshots.end()) return nullptr;
  return entry->second.run->get_info().generation == reference.generation() ? &entry->second
                                                                            : nullptr;
}

ProgramSnapshot* add_program_snapshot(RunSnapshot* run_snapshot,
                                      const v1::ProgramReference& reference) {
  if (run_snapshot == nullptr || !run_snapshot->run->has_program(reference)) return nullptr;
  ProgramSnapshot& snapshot = run_snapshot->programs[reference.program_index()];
  snapshot.program = &run_snapshot->run->get_programs()[reference.program_index()];
  snapshot.accepts_slots = true;
  return &snapshot;
}

void add_worker(RunSnapshotMap& snapshots, WorkerState& worker, const RoundContext& context) {
  const v1::HeartbeatRequest& heartbeat = worker.get_heartbeat();
  for (int index = 0; worker.accepts_work() && index < heartbeat.slots_size(); ++index) {
    const SlotHandle slot{&worker, static_cast<uint32_t>(index)};
    const v1::ProgramReference& reference = slot.get_report().program();
    RunSnapshot* run_snapshot = find_run_snapshot(snapshots, reference);
    if (run_snapshot != nullptr && is_batch_reference(reference)) {
      run_snapshot->batch_slots.push_back(slot);
    } else if (ProgramSnapshot* snapshot = add_program_snapshot(run_snapshot, reference)) {
      snapshot->slots.push_back(slot);
    }
  }
  // If storage is down for everyone, another worker would do no better.
  const auto is_expired = [&](const RunSnapshot& snapshot) {
    return !worker.is_live || (heartbeat.is_upload_stalled() &&
                               snapshot.run->get_storage_uptime_ms() > context.lease_timeout_ms);
  };
  for (const auto& [lease_id, lease] : worker.get_leases()) {
    RunSnapshot* run_snapshot = find_run_snapshot(snapshots, lease.report.program());
    ProgramSnapshot* snapshot = add_program_snapshot(run_snapshot, lease.report.program());
    if (snapshot == nullptr) continue;
    snapshot->leases.push_back({&worker, &lease, is_expired(*run_snapshot)});
    run_snapshot->has_live_lease |= !snapshot->leases.back().is_expired;
  }
  for (const v1::BatchReport& batch : heartbeat.batches()) {
    RunSnapshot* run_snapshot = find_run_snapshot(snapshots, batch.program());
    if (run_snapshot == nullptr || is_expired(*run_snapshot)) continue;
    run_snapshot->live_batches[batch.batch_id()] = &batch;
    run_snapshot->has_live_lease = true;
  }
}

}  // namespace

RunSnapshotMap collect_snapshots(const ActiveRunMap& runs, WorkerRegistry& workers,
                                 const RoundContext& context) {
  RunSnapshotMap snapshots;
  for (const auto& [run_id, run] : runs) snapshots[run_id] = {run.get()};
  for (auto& [name, worker] : workers.get_workers()) add_worker(snapshots, worker, context);
  return snapshots;
}

}  // namespace heddle
