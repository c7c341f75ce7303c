#include "search/explorer/sample_walk.h"

#include <algorithm>

namespace heddle {

SampleWalk::SampleWalk(uint64_t seed, uint32_t depth, const KeyRange& range)
    : seed_(seed),
      depth_(depth),
      next_index_(get_sample_index(range.begin)),
      end_index_(std::max(next_index_, get_sample_index(range.end))) {}

// An executor call runs one sample, so the batch is always the next index.
void SampleWalk::plan_batch(size_t /*max_count*/) {}

std::vector<Execution> SampleWalk::execute_batch(Executor& executor,
                                                 uint32_t /*time_budget_ms*/) const {
  return {executor.sample_schedule(seed_ + next_index_, depth_)};
}

void SampleWalk::accept_executions(std::vector<Execution> executions, const ExecutionSink& sink) {
  // The range may have ended during the call. A bug is kept, since the run may be stopping.
  if (next_index_ == end_index_ && executions.at(0).record.findings.empty()) return;
  sink(executions.at(0));
  end_index_ = std::max(end_index_, ++next_index_);
}

KeyRange SampleWalk::get_remaining_range() const {
  return {make_sample_key(next_index_), make_sample_key(end_index_)};
}

std::vector<RangePiece> SampleWalk::propose_pieces(size_t max_piece_count) const {
  const uint64_t remaining_count = end_index_ - next_index_;
  const uint64_t piece_count = std::min<uint64_t>(max_piece_count, remaining_count);
  std::vector<RangePiece> pieces;
  for (uint64_t index = 0; index < piece_count; ++index) {
    const uint64_t begin = next_index_ + remaining_count * index / piece_count;
    const uint64_t end = next_index_ + remaining_count * (index + 1) / piece_count;
    pieces.push_back(
        {{make_sample_key(begin), make_sample_key(end)}, static_cast<double>(end - begin)});
  }
  return pieces;
}

void SampleWalk::shrink_range(const Prefix& end_key) {
  end_index_ = std::clamp(get_sample_index(end_key), next_index_, end_index_);
}

}  // namespace heddle
