#include "search/explorer/marginal_cost.h"

#include <algorithm>
#include <map>
#include <random>

namespace heddle {
namespace {

constexpr int kMinSampleCount = 8;
constexpr int kMaxAttemptCount = 2'048;
// A smaller difference from the cost of the walk may be noise.
constexpr double kMaxCostRatio = 0.7;

class NeighbourRunner {
 public:
  explicit NeighbourRunner(Executor& executor) : executor_(executor) {}

  // Runs `prefix` unless it has run since the last draw_sibling.
  const Record& get_record(const Prefix& prefix) {
    const auto [entry, is_new] = records_.try_emplace(prefix);
    if (is_new) entry->second = executor_.execute_schedules({&prefix, 1}, 0).front().record;
    return entry->second;
  }

  // Returns another child of the parent of `key`, with as many preemptions.
  std::optional<Prefix> draw_sibling(const PassKey& key, std::mt19937_64& random) {
    records_.clear();
    if (key.prefix.empty()) return std::nullopt;
    Prefix prefix(key.prefix.begin(), key.prefix.end() - 1);
    const Record& parent = get_record(prefix);
    const bool is_preemption = key.pass > parent.preemption_count;
    ChildCursor cursor(parent.switch_points, {!is_preemption, is_preemption});
    const uint64_t child_count = ChildCursor(cursor).seek_switch({0, Choice::get_end()});
    if (child_count == 0) return std::nullopt;
    for (uint64_t index = random() % child_count; index > 0; --index) cursor.advance_cursor();
    prefix.push_back(cursor.get_switch());
    return prefix;
  }

  // For each entry, runs the schedules in which it is one step later, with and without the entries
  // after it. They precede `prefix` in key order.
  void run_neighbours(const Prefix& prefix) {
    for (size_t index = 0; index < prefix.size(); ++index) {
      Prefix shifted = prefix;
      ++shifted[index].step;
      run_existing_ancestors(shifted, index);
      for (size_t later = index + 1; later < prefix.size(); ++later) ++shifted[later].step;
      run_existing_ancestors(shifted, index);
    }
  }

 private:
  // Runs the leading parts of `key` that name schedules. The first `valid_length` entries do.
  void run_existing_ancestors(const Prefix& key, size_t valid_length) {
    for (Prefix prefix(key.data(), key.data() + valid_length);;
         prefix.push_back(key[prefix.size()])) {
      const Record& record = get_record(prefix);
      if (prefix.size() == key.size() || record.reached_step_limit) return;
      ChildCursor cursor(record.switch_points, {true, true});
      cursor.seek_switch(key[prefix.size()]);
      if (!cursor.is_valid() || cursor.get_switch() != key[prefix.size()]) return;
    }
  }

  Executor& executor_;
  std::map<Prefix, Record> records_;
};

}  // namespace

std::optional<double> measure_marginal_cost(Executor& executor,
                                            const std::set<PassKey>& representatives,
                                            double walk_seconds, const CostOptions& options) {
  const int64_t end_time_us = options.get_time_us() + options.time_budget_ms * 1000;
  const auto measure_schedule = [&](const Prefix& prefix) {
    const double start_seconds = options.get_cpu_seconds();
    executor.execute_schedules({&prefix, 1}, 0);
    return options.get_cpu_seconds() - start_seconds;
  };
  std::mt19937_64 random(options.seed);
  std::vector<PassKey> keys(representatives.begin(), representatives.end());
  std::ranges::shuffle(keys, random);
  std::set<Prefix> executed_prefixes;
  for (const PassKey& key : keys) executed_prefixes.insert(key.prefix);

  NeighbourRunner runner(executor);
  double total_seconds = 0;
  double repeated_seconds = 0;
  int sample_count = 0;
  for (int attempt = 0;
       attempt < kMaxAttemptCount && !keys.empty() && options.get_time_us() < end_time_us;
       ++attempt) {
    const std::optional<Prefix> prefix = runner.draw_sibling(keys[attempt % keys.size()], random);
    if (!prefix || !executed_prefixes.insert(*prefix).second) continue;
    runner.run_neighbours(*prefix);
    total_seconds += measure_schedule(*prefix);
    // A repetition finds everything in the cache. If it is not cheaper, no neighbour helps either.
    if (++sample_count <= kMinSampleCount) repeated_seconds += measure_schedule(*prefix);
    if (repeated_seconds > kMinSampleCount * kMaxCostRatio * walk_seconds) return std::nullopt;
    if (total_seconds > (sample_count + kMinSampleCount) * kMaxCostRatio * walk_seconds) break;
  }
  // The walk counts as one sample, since a few samples may all avoid a rare miss.
  const double mean_seconds = (total_seconds + walk_seconds) / (sample_count + 1);
  if (sample_count < kMinSampleCount || mean_seconds > kMaxCostRatio * walk_seconds)
    return std::nullopt;
  return mean_seconds;
}

}  // namespace heddle
