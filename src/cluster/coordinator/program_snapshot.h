// The state of one program's key space in one scheduling round. Free ranges are never stored: each
// round derives them as the keys that are neither covered in the ledger nor leased to a live
// worker.
#pragma once

#include "cluster/coordinator/membership.h"
#include "cluster/coordinator/program_state.h"
#include "cluster/coordinator/worker_registry.h"

namespace heddle {

struct RoundContext {
  EventLoop& loop;
  const Membership& membership;
  const RetryCandidates& retry_candidates;
  int64_t now_ms = 0;
  int64_t age_ms = 0;  // Counted in rounds, so a pause or a clock jump does not add to it.
  int64_t lease_timeout_ms = 0;
  uint32_t slot_count = 0;  // Of the workers that accept work.
  int64_t min_piece_ms = 0;
};

struct SlotHandle {
  WorkerState* worker;
  uint32_t slot_index;

  const v1::SlotReport& get_report() const {
    return worker->get_heartbeat().slots(static_cast<int>(slot_index));
  }
};

struct LeaseHandle {
  WorkerState* worker;
  const Lease* lease;
  bool is_expired = false;

  PassId get_pass() const { return get_pass_id(lease->report); }
  int64_t get_remaining_ms() const { return lease->report.remaining_ms(); }
};

struct FreeRange {
  KeyRange range;
  std::optional<int64_t> duration_ms;
  bool is_retry = false;  // It is blocked, and another worker is to try it.
};

struct PassSnapshot {
  PassId pass;
  std::vector<FreeRange> free_ranges;  // Longest first; an unknown duration counts as longest.
  std::vector<LeaseHandle> running_leases;
  bool uses_chains = false;  // See subtree_selector.h.

  // The number of further slots that could each get `piece_ms` of work, or a free range.
  uint64_t count_spare_pieces(int64_t piece_ms) const;
};

struct ProgramSnapshot {
  ProgramState* program = nullptr;
  std::vector<SlotHandle> slots;  // Those assigned to the program, on workers that accept work.
  std::vector<LeaseHandle> leases;
  bool accepts_slots = false;  // If not, it is evaluated only because it has changed.

  // evaluate_program sets the rest.
  std::vector<PassSnapshot> open_passes;  // Ascending.
  // Whether a higher pass waits until the size of a range in an open pass is known.
  bool awaits_estimate = false;
  bool awaits_refresh = false;  // Whether an open pass lacks only verification.
  std::set<std::string> failing_workers;

  // Whether it only waits for the time or for a worker to retry a blocked range.
  bool awaits_retry() const;
  bool is_last_pass_open() const {
    return !open_passes.empty() && open_passes.back().pass == program->get_planned_passes().back();
  }
};

// Also abandons the blocked ranges that enough workers have tried, and updates the program's state.
void evaluate_program(ProgramSnapshot& snapshot, const std::vector<std::string>& excluded_workers,
                      const RoundContext& context);

}  // namespace heddle
