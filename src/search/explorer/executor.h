// Runs schedules of one program. The tree walk sees every executor through this interface.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "search/schedule/activity.h"
#include "search/schedule/fallback_reason.h"
#include "search/schedule/key_range.h"
#include "search/schedule/record.h"

namespace heddle {

struct Execution {
  // For a diverged or blocked record, the caller sets `preemption_count` from the parent.
  Record record;
  // The end of the program's output. It is set at least when the schedule is one of the executor's
  // BestExamples.
  std::string output;
  bool is_reused = false;  // Whether memoized segments replaced part of the execution.
  std::optional<FallbackReason> fallback_reason;
  bool is_blocked_on_any_machine = false;  // The record is blocked, and no retry can change that.
};

// Not thread-safe. Calls block. An infrastructure failure throws kUnavailable, and the executor
// stays usable; it is never a record. A failure that no delay would cure, such as an exceeded
// limit, throws kPermissionDenied.
class Executor {
 public:
  virtual ~Executor() = default;

  // Runs a leading part of `prefixes`: at least one, and no more once `time_budget_ms` has passed.
  // Any order is correct; neighbours in key order are fastest. A call costs one round trip to the
  // test process, and a schedule may cost as little as a few microseconds.
  virtual std::vector<Execution> execute_schedules(std::span<const Prefix> prefixes,
                                                   uint32_t time_budget_ms) = 0;

  // Runs one PCT schedule with `depth` - 1 priority changes. The record has an ordinary prefix.
  virtual Execution sample_schedule(uint64_t seed, uint32_t depth) = 0;

  // Forgets the best examples within `range`. Call it after executions there were discarded.
  virtual void reset_examples(const KeyRange& /*range*/) {}
  // Exchanges the best examples with a second set, which is for schedules that are stored apart.
  virtual void swap_examples() {}

  // Creates the files that test processes use, and throws kCorruptData if one has changed since.
  // The results since the last call are then invalid.
  virtual void verify_files() {}

  // The CPU time of all test processes so far.
  virtual double get_cpu_seconds() const = 0;
  // The part of that time in the memoizing process.
  virtual ActivityTimes get_memoizer_times() const { return {}; }

  // Makes the current and all later calls throw kUnavailable. Callable from any thread.
  virtual void cancel_execution() = 0;
};

}  // namespace heddle
