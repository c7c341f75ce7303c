// Gives batches of one run's small programs to the slots that are assigned to kBatchProgramIndex.
// Every coordinator follows the batches in the heartbeats, and only the leader grants them. Like a
// lease, a batch only avoids repeated work.
#pragma once

#include "cluster/coordinator/placement.h"
#include "cluster/coordinator/program_queue.h"

namespace heddle {

using BatchReportMap = std::map<uint64_t, const v1::BatchReport*>;  // By batch ID.

class BatchPlanner {
 public:
  // `programs` and `queue` must outlive the planner.
  BatchPlanner(const RunInfo& run, std::vector<ProgramState>& programs, ProgramQueue& queue);

  const v1::AssignCommand& get_assignment() const { return assignment_; }

  // Holds the programs of `live_batches` in the queue, and releases those of all earlier ones.
  void update_batches(const BatchReportMap& live_batches);
  void record_outcome(const std::string& worker_name, const v1::AcknowledgedBatch& batch,
                      int64_t now_ms);

  // Gives a batch to each idle slot of `slots`. Returns the number of batches.
  size_t grant_batches(const std::vector<SlotHandle>& slots, const RunCapacity& capacity,
                       const RoundContext& context);

  // Describes all batches as one program, unless there is no work for one. Its run_index is not
  // set.
  std::optional<PlacementProgram> describe_demand(const std::vector<SlotHandle>& slots,
                                                  const RoundContext& context);

 private:
  struct WorkerFailures {
    uint32_t count = 0;  // Of the batches since the last one without a failure.
    int64_t time_ms = 0;
  };

  std::set<std::string> list_failing_workers(int64_t now_ms) const;
  // Returns the first program of the queue that has open keys, and its item.
  std::optional<std::pair<uint32_t, v1::BatchItem>> find_next_item(double equal_share_ms);
  v1::BatchItem make_item(uint32_t program_index, double equal_share_ms) const;
  void hold_batch(const v1::BatchReport& batch);

  std::vector<ProgramState>& programs_;
  ProgramQueue& queue_;
  v1::AssignCommand assignment_;
  std::map<uint64_t, std::vector<uint32_t>> held_indexes_;  // By batch ID.
  double mean_item_ms_ = 0;                                 // Of the recent items.
  uint64_t item_count_ = 0;
  std::map<std::string, WorkerFailures> failures_;  // By worker name.
  std::string last_successful_worker_;
};

}  // namespace heddle
