// An executor for a model program, which computes records instead of running a process.
#pragma once

#include <atomic>
#include <functional>
#include <optional>
#include <vector>

#include "search/explorer/executor.h"
#include "search/schedule/tree.h"

namespace heddle {

// Main creates `thread_count` threads, joins them in order and exits. Each thread performs
// `operation_count` atomic operations. The default values give the test vectors of the semantics.
struct SyntheticProgram {
  uint32_t thread_count = 3;
  uint32_t operation_count = 4;
  uint64_t seed = 0;
  // If nonzero, each thread has up to this many more operations, depending on the start order.
  uint32_t operation_count_spread = 0;
  // If nonzero, the tree is skewed: the threads that start after the last-created one has started
  // first perform this many more operations.
  uint32_t slow_path_operation_count = 0;
  uint32_t bug_period = 0;         // If nonzero, about one schedule in this many has a finding.
  uint32_t divergence_period = 0;  // If nonzero, about one non-root schedule in this many diverges.
  uint32_t blocked_period = 0;     // If nonzero, about one schedule in this many is unsupported.
  uint64_t fingerprint_salt = 0;   // Programs that differ only in this give conflicting records.
  uint32_t salt_period = 1;  // The salt applies to about one schedule in this many; 0 for none.
  uint32_t output_padding_bytes = 0;  // Added to the output of each schedule with a finding.
};

// A prefix that names no schedule gives a diverged record.
Record compute_synthetic_record(const SyntheticProgram& program, const Prefix& prefix);

// All records within `limits` in key order, diverged ones included. It does not use the explorer.
std::vector<Record> enumerate_synthetic_records(const SyntheticProgram& program,
                                                const TreeLimits& limits);

class SyntheticExecutor final : public Executor {
 public:
  // `on_schedule` runs before each schedule. It may consume simulated time, or throw kUnavailable.
  explicit SyntheticExecutor(SyntheticProgram program,
                             std::function<void(const Prefix&)> on_schedule = {})
      : program_(program), on_schedule_(std::move(on_schedule)) {}

  std::vector<Execution> execute_schedules(std::span<const Prefix> prefixes,
                                           uint32_t time_budget_ms) override;
  Execution sample_schedule(uint64_t seed, uint32_t depth) override;
  double get_cpu_seconds() const override { return 0; }
  void cancel_execution() override { is_cancelled_ = true; }

  size_t max_batch_size = SIZE_MAX;                  // Models a time budget that ends a call early.
  std::function<void(Execution&)> change_execution;  // May be empty.
  uint64_t call_count = 0;
  uint64_t executed_count = 0;

 private:
  SyntheticProgram program_;
  std::function<void(const Prefix&)> on_schedule_;
  std::atomic<bool> is_cancelled_ = false;
};

}  // namespace heddle
