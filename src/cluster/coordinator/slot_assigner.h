// Describes the snapshots of one round as a PlacementProblem, and sends its solution to the workers
// as assignments. Only the leader does this.
#pragma once

#include "cluster/coordinator/placement.h"
#include "cluster/coordinator/run_snapshot.h"

namespace heddle {

class SlotAssigner {
 public:
  SlotAssigner(WorkerRegistry& workers, const RoundContext& context);

  // Call it once. Without `allow_preemption`, no busy slot moves.
  void assign_slots(const RunSnapshotMap& snapshots, bool allow_preemption);

 private:
  void add_run(const RunSnapshot& run_snapshot);
  void add_program(const v1::AssignCommand& assignment, PlacementProgram description);
  // Adds a slot that accepts work to the problem, and otherwise releases it if it has no purpose.
  void add_slot(const SlotHandle& slot);
  std::optional<size_t> find_problem_index(const v1::ProgramReference& reference) const;

  WorkerRegistry& workers_;
  const RoundContext& context_;
  const bool has_failing_link_;

  PlacementProblem problem_;
  std::vector<const v1::AssignCommand*> assignments_;  // Parallel to problem_.programs.
  std::vector<SlotHandle> slots_;                      // Parallel to problem_.slots.
  // By run ID, generation and program index.
  std::map<std::tuple<std::string_view, uint32_t, uint32_t>, size_t> problem_indexes_;
  // The programs that wait for a slot on a worker that reaches all partition owners.
  std::set<size_t> disconnected_indexes_;
};

}  // namespace heddle
