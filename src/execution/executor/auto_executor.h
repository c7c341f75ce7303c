// Runs schedules in a memoizing process, and by replay wherever that is not exact or not faster.
//
// Snapshots hide nondeterminism, so the root, each best example of a bug and a sample of the other
// schedules are also replayed in a fresh process. A difference is a divergence, after which only
// replay is used.
//
// A memoizer must translate all code after the first thread creation, which for a test framework's
// end costs as much as several replays. So a tiny tree of a binary with several cases is replayed,
// from a checkpoint.
#pragma once

#include <map>
#include <random>
#include <string>

#include "execution/executor/batch_limiter.h"
#include "execution/executor/memoization_policy.h"
#include "execution/executor/replay_executor.h"
#include "execution/executor/shared_cache_lane.h"

namespace heddle {

class AutoExecutor final : public Executor {
 public:
  // `image` must outlive this object.
  AutoExecutor(const ProgramImage& image, const std::filesystem::path& shared_cache_directory);

  std::vector<Execution> execute_schedules(std::span<const Prefix> prefixes,
                                           uint32_t time_budget_ms) override;
  Execution sample_schedule(uint64_t seed, uint32_t depth) override;
  void reset_examples(const KeyRange& range) override { replay_.reset_examples(range); }
  void swap_examples() override { replay_.swap_examples(); }
  double get_cpu_seconds() const override;
  ActivityTimes get_memoizer_times() const override { return memoizer_.get_memoizer_times(); }
  void cancel_execution() override;

 private:
  enum class State { kUnchecked, kMemoizing, kReplaying };

  std::vector<Execution> replay_schedules(std::span<const Prefix> prefixes,
                                          uint32_t time_budget_ms);
  bool select_memoization();
  bool is_memoizer_deferred();
  void check_root();
  void record_fallback(const runtime_api::ScheduleResult& result);
  Execution mark_fallback(Execution execution) const;
  void switch_to_replay(std::string_view reason);
  std::vector<runtime_api::ScheduleResult> run_memoized_batch(
      const runtime_api::BatchRequest& request);
  Execution finish_memoized_schedule(Prefix prefix, runtime_api::ScheduleResult& result,
                                     bool is_sampled);

  ReplayExecutor replay_;
  const std::filesystem::path shared_cache_directory_;
  const ProgramImage& image_;
  std::optional<SharedCacheLane> shared_cache_;  // From the memoizer's first use on.
  TestProcess memoizer_;
  size_t deferred_count_ = 0;  // The schedules that were replayed before check_root.
  std::map<Prefix, Record> deferred_records_;  // Those of them that have passed.
  State state_ = State::kUnchecked;
  MemoizationCosts costs_;
  FallbackReason fallback_reason_;  // Of the last replayed schedule.
  std::minstd_rand random_{std::random_device{}()};
  BatchLimiter batch_limiter_;

  // After the memoizer dies in a batch, this many schedules run alone to isolate the cause.
  size_t isolated_count_ = 0;
};

}  // namespace heddle
