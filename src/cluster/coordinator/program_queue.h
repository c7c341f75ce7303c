// Keeps the cost of a round independent of a run's number of programs.
//
// A round evaluates only the programs that have slots or leases, those that have changed, and the
// first of the plan's order. In a run with batches, a program starts outside the plan and gets one
// batch item. It enters the plan only if that leaves work, and goes on in batches while its units
// are short.
#pragma once

#include <deque>

#include "cluster/coordinator/program_snapshot.h"

namespace heddle {

class ProgramQueue {
 public:
  // `programs` must outlive the queue.
  explicit ProgramQueue(std::vector<ProgramState>& programs) : programs_(programs) {}

  bool is_started() const { return !entries_.empty(); }
  // Precedes the first plan, snapshot and batch.
  void start_queue(bool uses_batches);
  bool is_finished() const { return is_started() && finished_count_ == programs_.size(); }

  // Makes the next round evaluate the program.
  void mark_changed(uint32_t program_index) { changed_indexes_.insert(program_index); }
  // Adds the program to the next plan, and makes that due.
  void mark_estimated(uint32_t program_index);

  bool is_plan_due(bool is_periodic, int64_t now_ms) const;
  void update_plan(const RunCapacity& capacity, int64_t now_ms);

  // Adds to `snapshots` the changed programs, and the first `count` that wait for slots of their
  // own.
  void select_programs(size_t count, std::map<uint32_t, ProgramSnapshot>& snapshots);
  // Call it after evaluate_program.
  void record_snapshot(uint32_t program_index, const ProgramSnapshot& snapshot);

  // An upper bound on the number of programs that wait for a batch.
  size_t count_batchable_programs() const { return new_indexes_.size() + batch_order_.size(); }
  // Returns the first of those without removing it.
  std::optional<uint32_t> find_batchable_program();
  // Removes the result of find_batchable_program. If it is not held then, it returns with its next
  // change or with the next plan.
  void pop_batchable_program();
  // A program is held while a batch of a live worker lists it.
  void hold_program(uint32_t program_index) { ++entries_[program_index].batch_count; }
  void release_program(uint32_t program_index);
  bool is_planned(uint32_t program_index) const { return entries_[program_index].is_planned; }

 private:
  struct Entry {
    uint32_t batch_count = 0;
    bool is_new = false;      // It is in new_indexes_.
    bool is_planned = false;  // It is in planned_indexes_, or is finished.
    bool is_finished = false;
    // As of its last snapshot.
    bool is_assigned = false;  // It has a slot or a lease.
    bool awaits_retry = false;
  };

  void add_to_plan(uint32_t program_index);
  void enqueue_new_program(uint32_t program_index);
  bool is_free_for_batch(uint32_t program_index) const;

  std::vector<ProgramState>& programs_;
  std::vector<Entry> entries_;
  bool uses_batches_ = false;
  size_t finished_count_ = 0;
  std::set<uint32_t> changed_indexes_;

  std::deque<uint32_t> new_indexes_;  // The programs outside the plan that wait for a batch.
  std::vector<uint32_t> planned_indexes_;
  // The last plan's order, of the programs for batches and of those for slots of their own.
  std::deque<uint32_t> batch_order_;
  std::deque<uint32_t> slot_order_;
  bool is_plan_stale_ = true;
  bool is_plan_new_ = false;  // select_programs has not seen it.
  int64_t next_plan_time_ms_ = 0;
};

}  // namespace heddle
