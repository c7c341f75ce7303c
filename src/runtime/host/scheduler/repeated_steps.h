// Only running a loop shows whether it ends by itself. So the heuristics let a loop run, and remove
// its repeated steps from the schedule's switch points afterwards, which keeps the tree small.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "runtime/host/support/hash.h"
#include "search/schedule/record.h"

namespace heddle::runtime {

// Identifies the call stack of an operation in a loop.
using LoopId = uint32_t;
// Returns the LoopId of the running thread's current operation.
using LoopLocator = std::function<LoopId()>;

// The steps from `begin` up to but excluding `end`.
struct StepRange {
  uint32_t begin;
  uint32_t end;
};

// Steps that are no switch points.
struct ExcludedSteps {
  StepRange steps;
  LoopId loop;
};

// Steps among which `thread` ran many iterations of a loop.
struct LoopSteps {
  StepRange steps;
  LoopId loop;
  ThreadId thread;
  uint32_t phase;  // Repetitions are counted over all LoopSteps of one phase.
};

// The site and object of steps. A site is an instruction address with a stack pointer. A rollback
// need not change this, since a step that runs again is recorded again.
class StepSites {
 public:
  // A step is repeated if its thread has had `max_loop_iterations` at the same site on the same
  // object, or that many and at least kMinKeptSiteVisitCount at the same site.
  static constexpr uint32_t kMinKeptSiteVisitCount = 32;

  explicit StepSites(uint32_t max_loop_iterations) : max_loop_iterations_(max_loop_iterations) {}

  void record_step(uint32_t step, ThreadId thread, uint64_t site, uint64_t object) {
    if (step >= entries_.size()) entries_.resize(step + 1 + step / 2);
    entries_[step] = {thread, static_cast<uint32_t>(site),
                      static_cast<uint32_t>(combine_hashes(site, object))};
  }

  // The `count` steps from `step` on repeat the `period` recorded ones before it.
  void repeat_steps(uint32_t step, uint32_t count, uint32_t period) {
    if (step + count > entries_.size()) entries_.resize(step + count + step / 2);
    for (uint32_t index = step; index < step + count; ++index) {
      entries_[index] = entries_[index - period];
    }
  }
  // Appends the repeated steps of `loops`, all of whose steps must be recorded.
  void list_repeated_steps(std::span<LoopSteps> loops, std::vector<ExcludedSteps>& excluded) const;

 private:
  struct Entry {
    ThreadId thread;
    uint32_t site_hash;
    uint32_t site_and_object_hash;

    bool operator==(const Entry&) const = default;
  };

  // Divides `steps` at each thread switch.
  std::vector<StepRange> list_bursts(StepRange steps) const;

  const uint32_t max_loop_iterations_;
  std::vector<Entry> entries_;
};

// Removes the steps of `excluded` from `spans`. Appends to `loops` those that lost a switch point,
// unless it has them. Returns whether it has removed any.
bool remove_switch_points(std::vector<SwitchPointSpan>& spans, std::span<ExcludedSteps> excluded,
                          std::vector<LoopId>& loops);

}  // namespace heddle::runtime
