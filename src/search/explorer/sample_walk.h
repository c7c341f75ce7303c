// The walk over a range of sample keys: each key is one PCT schedule.
#pragma once

#include "search/explorer/range_walk.h"

namespace heddle {

class SampleWalk final : public RangeWalk {
 public:
  // Sample number N uses the seed `seed` + N. `range` consists of make_sample_key values.
  SampleWalk(uint64_t seed, uint32_t depth, const KeyRange& range);

  void plan_batch(size_t max_count) override;
  std::vector<Execution> execute_batch(Executor& executor, uint32_t time_budget_ms) const override;
  void accept_executions(std::vector<Execution> executions, const ExecutionSink& sink) override;
  KeyRange get_remaining_range() const override;
  std::vector<RangePiece> propose_pieces(size_t max_piece_count) const override;
  void shrink_range(const Prefix& end_key) override;

 private:
  uint64_t seed_;
  uint32_t depth_;
  uint64_t next_index_;
  uint64_t end_index_;
};

}  // namespace heddle
