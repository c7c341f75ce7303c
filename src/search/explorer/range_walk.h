// The walk over one key range, as a state machine that alternates with executor calls:
// plan_batch, execute_batch, accept_executions.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "search/explorer/executor.h"
#include "search/schedule/key_range.h"

namespace heddle {

struct RangePiece {
  KeyRange range;
  double estimated_count = 0;  // Of schedules.
};

// Not thread-safe, except that execute_batch may overlap with the const methods and shrink_range.
class RangeWalk {
 public:
  // Receives the executions in the order that ChunkBuilder requires. It may replace a record by a
  // blocked one, whose subtree the walk then skips.
  using ExecutionSink = std::function<void(Execution&)>;

  virtual ~RangeWalk() = default;

  // Selects the first schedules that have not run, from 1 to `max_count`. Requires !is_finished().
  virtual void plan_batch(size_t max_count) = 0;
  // If the batch starts with a proper ancestor of the first key, returns that.
  virtual const Prefix* find_planned_ancestor() const { return nullptr; }
  // The proper ancestors of the cursor, from the root on, as far as they have run.
  virtual std::vector<const Record*> list_ancestors() const { return {}; }
  // Runs a leading part of the batch. If it throws, the walk is unchanged.
  virtual std::vector<Execution> execute_batch(Executor& executor,
                                               uint32_t time_budget_ms) const = 0;
  // `executions` are for a leading part of the batch. One may have only a blocked_cause set.
  virtual void accept_executions(std::vector<Execution> executions, const ExecutionSink& sink) = 0;

  // The part of the range that has not reached the sink. Its `begin` is the cursor.
  virtual KeyRange get_remaining_range() const = 0;
  bool is_finished() const { return get_remaining_range().empty(); }

  // Cuts the remaining range into at most `max_piece_count` consecutive pieces of similar size.
  // The result is empty while the size is unknown, and after the end of the walk.
  virtual std::vector<RangePiece> propose_pieces(size_t max_piece_count) const = 0;

  // Lowers the end of the range to `end_key`, but not below the cursor.
  virtual void shrink_range(const Prefix& end_key) = 0;
};

}  // namespace heddle
