#include "search/explorer/schedule_cost.h"

#include <algorithm>
#include <cmath>
#include <list>
#include <utility>

#include "search/explorer/marginal_cost.h"
#include "search/explorer/tree_walk.h"

namespace heddle {
namespace {

constexpr size_t kWalkCount = 16;
// The marginal cost is measured once the walks have had this share of the budget, or twice that
// while their cost still changes.
constexpr double kWalkTimeShare = 0.2;
constexpr uint32_t kCostBatchBudgetMs = 20;
// The measurement ends early after two changes below this fraction, and a round this long.
constexpr double kStableCostChange = 0.15;
constexpr double kMinRoundSeconds = 0.25;

// Each walk ends where the next one of its pass starts, so that no schedule runs twice.
std::list<TreeWalk> start_walks(const std::set<PassKey>& representatives,
                                const TreeLimits& limits) {
  std::vector<PassKey> starts;
  const size_t stride = (representatives.size() + kWalkCount - 1) / kWalkCount;
  for (size_t index = 0; const PassKey& key : representatives) {
    if (index++ % stride == stride / 2) starts.push_back(key);
  }
  std::list<TreeWalk> walks;
  for (auto start = starts.begin(); start != starts.end(); ++start) {
    KeyRange range{start->prefix};
    const auto next = std::next(start);
    if (next != starts.end() && next->pass == start->pass) range.end = next->prefix;
    walks.emplace_back(start->pass, limits.max_switches, range);
  }
  return walks;
}

// Returns the number of schedules that ran, which is at most `max_count`.
uint64_t run_walk_batch(TreeWalk& walk, Executor& executor, uint64_t max_count) {
  walk.plan_batch(max_count);
  std::vector<Execution> executions = walk.execute_batch(executor, kCostBatchBudgetMs);
  const uint64_t count = executions.size();
  walk.accept_executions(std::move(executions), [](const Execution&) {});
  return count;
}

}  // namespace

// Each round advances all walks equally, and twice as far as the previous one. The last round
// has the warmest caches and half of the measured schedules, so it gives the cost.
ScheduleCost measure_schedule_cost(Executor& executor, const TreeLimits& limits,
                                   const TreeEstimate& estimate, const CostOptions& options) {
  const int64_t end_time_us = options.get_time_us() + options.time_budget_ms * 1000;
  const auto get_time_left_ms = [&] { return (end_time_us - options.get_time_us()) / 1000; };
  const auto has_time = [&] { return get_time_left_ms() > 0; };
  uint64_t executed_count = estimate.executed_count;
  double seconds_per_schedule = options.get_cpu_seconds() / static_cast<double>(executed_count + 1);

  std::list<TreeWalk> walks = start_walks(estimate.representatives, limits);
  for (TreeWalk& walk : walks) {
    // The probes have run the first schedule and its ancestors, so those are not measured.
    const Prefix first_key = walk.get_remaining_range().begin;
    while (has_time() && walk.get_remaining_range().begin == first_key) {
      executed_count += run_walk_batch(walk, executor, 1);
    }
  }
  const auto get_warm_up_seconds = [&] {
    const double steady_seconds = seconds_per_schedule * static_cast<double>(executed_count);
    return std::max(0.0, options.get_cpu_seconds() - steady_seconds);
  };
  // Most schedules of a small tree have run by now, so they would all be in the cache.
  bool is_marginal_cost_due =
      estimate.get_schedule_count(limits) > 4 * static_cast<double>(executed_count);
  double unused_seconds = 0;
  int stable_round_count = 0;
  bool is_finished = walks.empty();
  for (uint64_t walk_length = 1; has_time() && !is_finished; walk_length *= 2) {
    const double start_seconds = options.get_cpu_seconds();
    const uint64_t start_count = executed_count;
    const uint64_t batch_size = choose_batch_size(1e6 * seconds_per_schedule);
    for (TreeWalk& walk : walks) {
      const uint64_t end_count = executed_count + walk_length;
      while (has_time() && !walk.is_finished() && executed_count < end_count) {
        executed_count +=
            run_walk_batch(walk, executor, std::min(batch_size, end_count - executed_count));
      }
    }
    // A round that the budget interrupts still counts if it is longer than the previous one.
    const bool is_short = 2 * (executed_count - start_count) < walk_length * walks.size();
    if ((!has_time() && is_short) || executed_count == start_count) break;
    const double round_seconds = options.get_cpu_seconds() - start_seconds;
    const double previous_seconds = std::exchange(
        seconds_per_schedule, round_seconds / static_cast<double>(executed_count - start_count));
    const bool is_stable =
        std::abs(seconds_per_schedule - previous_seconds) < kStableCostChange * previous_seconds;
    stable_round_count = is_stable ? stable_round_count + 1 : 0;
    // If most walks have ended, the others do not represent the tree.
    is_finished = (stable_round_count >= 2 && round_seconds >= kMinRoundSeconds) || is_short;

    const double walk_time_share = kWalkTimeShare * (is_stable ? 1 : 2);
    CostOptions remaining = options;
    remaining.time_budget_ms = get_time_left_ms();
    if ((is_finished ||
         remaining.time_budget_ms < (1 - walk_time_share) * options.time_budget_ms) &&
        std::exchange(is_marginal_cost_due, false)) {
      const double warm_up_seconds = get_warm_up_seconds();
      unused_seconds -= options.get_cpu_seconds();
      if (const std::optional<double> seconds = measure_marginal_cost(
              executor, estimate.representatives, seconds_per_schedule, remaining)) {
        return {*seconds, warm_up_seconds};
      }
      unused_seconds += options.get_cpu_seconds();
    }
  }
  return {seconds_per_schedule, std::max(0.0, get_warm_up_seconds() - unused_seconds)};
}

}  // namespace heddle
