#include "support/synthetic_executor.h"

#include <algorithm>

#include "base/error.h"

namespace heddle {
namespace {

// The SplitMix64 finalizer, applied to a running hash.
uint64_t mix_hash(uint64_t hash, uint64_t value) {
  hash += (value + 1) * 0x9e3779b97f4a7c15;
  hash = (hash ^ (hash >> 30)) * 0xbf58476d1ce4e5b9;
  hash = (hash ^ (hash >> 27)) * 0x94d049bb133111eb;
  return hash ^ (hash >> 31);
}

// The state of a SyntheticProgram. It advances by runs of steps that have one enabled set.
class ProgramModel {
 public:
  explicit ProgramModel(const SyntheticProgram& program)
      : program_(program),
        remaining_steps_(program.thread_count + 1, kNotStarted),
        start_order_hash_(program.seed) {}

  // Empty after the process exit.
  ThreadSet get_enabled_threads() const {
    ThreadSet enabled = unfinished_threads_;
    const uint32_t count = program_.thread_count;
    const bool is_joining = main_step_ >= count && main_step_ < 2 * count;
    if (is_joining ? !enabled.contains(main_step_ - count + 1) : main_step_ <= 2 * count) {
      enabled.insert(0);
    }
    return enabled;
  }

  // Runs from 1 to `max_step_count` steps of `thread`, and returns their number.
  uint32_t run_thread(ThreadId thread, uint32_t max_step_count) {
    if (thread == 0) {
      if (++main_step_ <= program_.thread_count) unfinished_threads_.insert(main_step_);
      return 1;
    }
    uint32_t& remaining = remaining_steps_[thread];
    if (remaining == kNotStarted) remaining = 1 + start_thread(thread);
    const uint32_t step_count = std::min(remaining, max_step_count);
    remaining -= step_count;
    if (remaining == 0) unfinished_threads_.erase(thread);
    return step_count;
  }

 private:
  static constexpr uint32_t kNotStarted = UINT32_MAX;

  // Returns the operation count of `thread`.
  uint32_t start_thread(ThreadId thread) {
    const bool is_slow_path = first_started_thread_ == program_.thread_count;
    if (first_started_thread_ == 0) first_started_thread_ = thread;
    start_order_hash_ = mix_hash(start_order_hash_, thread);
    return program_.operation_count + start_order_hash_ % (program_.operation_count_spread + 1) +
           (is_slow_path ? program_.slow_path_operation_count : 0);
  }

  const SyntheticProgram& program_;
  std::vector<uint32_t> remaining_steps_;
  uint64_t start_order_hash_;
  ThreadSet unfinished_threads_;
  ThreadId first_started_thread_ = 0;
  uint32_t main_step_ = 0;
};

Record make_diverged_record(const Record& record) {
  return {
      .prefix = record.prefix,
      .preemption_count = record.preemption_count,
      .divergence = Divergence{record.prefix.back().step, "an enabled thread", "another trace"}};
}

void append_subtree(const SyntheticProgram& program, const TreeLimits& limits, Prefix prefix,
                    std::vector<Record>& records) {
  const Record record = records.emplace_back(compute_synthetic_record(program, prefix));
  if (prefix.size() == limits.max_switches) return;
  prefix.emplace_back();
  for (auto span = record.switch_points.rbegin(); span != record.switch_points.rend(); ++span) {
    if (span->is_preemption && record.preemption_count == limits.bound) continue;
    for (uint32_t offset = span->step_count; offset-- > 0;) {
      for (const ThreadId thread : span->alternatives) {
        prefix.back() = {span->first_step + offset, thread};
        append_subtree(program, limits, prefix, records);
      }
    }
  }
}

}  // namespace

Record compute_synthetic_record(const SyntheticProgram& program, const Prefix& prefix) {
  Record record{.prefix = prefix};
  ProgramModel model(program);
  uint64_t hash = mix_hash(program.seed, 0);
  auto next_switch = prefix.begin();
  ThreadId thread = 0;
  uint32_t step = 0;
  for (ThreadSet enabled; !(enabled = model.get_enabled_threads()).empty();) {
    const bool is_preemption = enabled.contains(thread);
    if (!is_preemption) thread = enabled.find_first();
    enabled.erase(thread);
    const bool is_replaying = next_switch != prefix.end();
    uint32_t max_step_count = is_preemption ? UINT32_MAX : 1;
    if (is_replaying && next_switch->step == step) {
      thread = (next_switch++)->choice.get_index();
      if (!enabled.contains(thread)) return make_diverged_record(record);
      record.preemption_count += is_preemption;
      hash = mix_hash(hash, uint64_t{step} << 8 | thread);
      max_step_count = 1;
    } else if (is_replaying) {
      max_step_count = std::min(max_step_count, next_switch->step - step);
    }
    const uint32_t step_count = model.run_thread(thread, max_step_count);
    if (!is_replaying && !enabled.empty()) {
      record.switch_points.push_back({step, step_count, enabled, is_preemption});
    }
    step += step_count;
  }

  const auto is_selected = [&](uint32_t period) {
    return period != 0 && mix_hash(hash, period) % period == 0;
  };
  if (next_switch != prefix.end() || (!prefix.empty() && is_selected(program.divergence_period))) {
    return make_diverged_record(record);
  }
  if (is_selected(program.blocked_period)) {
    return {.prefix = prefix,
            .preemption_count = record.preemption_count,
            .blocked_cause = "unsupported operation"};
  }
  if (is_selected(program.bug_period)) {
    record.findings.push_back({hash % 2 == 0 ? Outcome::kAssertion : Outcome::kDataRace,
                               "model.c:" + std::to_string(10 + hash % 3), "synthetic finding"});
  }
  record.fingerprint =
      mix_hash(hash, is_selected(program.salt_period) ? program.fingerprint_salt : 0);
  return record;
}

std::vector<Record> enumerate_synthetic_records(const SyntheticProgram& program,
                                                const TreeLimits& limits) {
  std::vector<Record> records;
  append_subtree(program, limits, {}, records);
  return records;
}

std::vector<Execution> SyntheticExecutor::execute_schedules(std::span<const Prefix> prefixes,
                                                            uint32_t /*time_budget_ms*/) {
  if (is_cancelled_) throw Error(ErrorCode::kUnavailable, "the execution was cancelled");
  ++call_count;
  std::vector<Execution> executions;
  for (const Prefix& prefix : prefixes.first(std::min(prefixes.size(), max_batch_size))) {
    if (on_schedule_) on_schedule_(prefix);
    ++executed_count;
    Execution& execution = executions.emplace_back();
    execution.record = compute_synthetic_record(program_, prefix);
    execution.is_blocked_on_any_machine = execution.record.blocked_cause.has_value();
    if (!execution.record.findings.empty()) {
      execution.output =
          format_prefix(prefix) + " failed\n" + std::string(program_.output_padding_bytes, ' ');
    }
    if (change_execution) change_execution(execution);
  }
  return executions;
}

Execution SyntheticExecutor::sample_schedule(uint64_t seed, uint32_t depth) {
  constexpr ChildFilter kAllChildren{true, true};
  Prefix prefix;
  while (prefix.size() < depth) {
    const Record parent = compute_synthetic_record(program_, prefix);
    uint64_t child_count = 0;
    for (const SwitchPointSpan& span : parent.switch_points) {
      child_count += uint64_t{span.step_count} * span.alternatives.size();
    }
    if (child_count == 0) break;
    ChildCursor cursor(parent.switch_points, kAllChildren);
    seed = mix_hash(seed, depth);
    for (uint64_t index = seed % child_count; index > 0; --index) cursor.advance_cursor();
    prefix.push_back(cursor.get_switch());
  }
  return std::move(execute_schedules({&prefix, 1}, 0).front());
}

}  // namespace heddle
