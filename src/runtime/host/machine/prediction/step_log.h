// The steps of executed schedules, with the guest bytes that each step has touched. A schedule
// shares its first steps with the one before it, so a saved log is a list of parts.
#pragma once

#include "runtime/host/machine/memo/segment_entry.h"
#include "runtime/host/support/arena.h"
#include "runtime/host/support/undo_log.h"

namespace heddle::runtime {

// Names a step independently of the interleaving.
struct ThreadStep {
  ThreadId thread;
  uint32_t number;  // From 1, among the thread's steps since the snapshot.
};

struct LoggedAccess {
  enum class Kind : uint8_t {
    kRead,  // These two are of `size` bytes at `address`.
    kWrite,
    kSegment,          // Everything that the segment of `outline` reads and writes.
    kReturnAddresses,  // A read of the word below each of `size` `stack_pointers`.
  };

  union {
    uint64_t address;
    const SegmentOutline* outline;
    const uint64_t* stack_pointers;
  };
  uint64_t size : 56;
  Kind kind : 8;
};

class StepLog {
 public:
  struct Step {
    ThreadStep id;
    uint32_t first_access_index;
  };

  // Consecutive steps of a saved schedule. Those before `first_step_index` are in `previous`.
  struct Part {
    const Part* previous;
    uint32_t first_step_index;
    uint32_t step_count;
    const Step* steps;  // One more than `step_count`, which ends the accesses of the last step.
    const LoggedAccess* accesses;

    std::span<const LoggedAccess> get_accesses(const Step* step) const {
      return {accesses + (step[0].first_access_index - steps->first_access_index),
              accesses + (step[1].first_access_index - steps->first_access_index)};
    }
  };

  explicit StepLog(UndoLog& undo_log) : undo_log_(undo_log) {}

  // Call after each checkpoint of the undo log is taken or restored.
  void continue_from_checkpoint() {
    saved_step_count_ = std::min(saved_step_count_, undo_log_.modify(counts_).step_count);
  }

  uint32_t get_step_count() const { return counts_.step_count; }
  void add_step(ThreadStep step) { steps_[counts_.step_count++] = {step, counts_.access_count}; }
  // The objects to which `access` points must outlive the saved log.
  void add_access(const LoggedAccess& access) { accesses_[counts_.access_count++] = access; }
  void add_range(AddressRange range, bool is_write) {
    add_access({{range.begin},
                range.size(),
                is_write ? LoggedAccess::Kind::kWrite : LoggedAccess::Kind::kRead});
  }

  // Returns the last part of the current schedule.
  const Part& save_steps(Arena& arena) {
    while (last_part_ != nullptr && last_part_->first_step_index >= saved_step_count_) {
      last_part_ = last_part_->previous;
    }
    const uint32_t first_index = std::exchange(saved_step_count_, counts_.step_count);
    steps_[counts_.step_count].first_access_index = counts_.access_count;
    const std::span<const Step> steps(steps_ + first_index, steps_ + counts_.step_count + 1);
    const std::span<const LoggedAccess> accesses(accesses_ + steps.front().first_access_index,
                                                 accesses_ + counts_.access_count);
    last_part_ = &arena.store_object(Part{last_part_, first_index, counts_.step_count - first_index,
                                          arena.store_array(steps).data(),
                                          arena.store_array(accesses).data()});
    return *last_part_;
  }
  // Call this when the arena is cleared.
  void forget_saved_steps() {
    last_part_ = nullptr;
    saved_step_count_ = 0;
  }

 private:
  struct Counts {
    uint32_t step_count;
    uint32_t access_count;
  };

  UndoLog& undo_log_;
  Counts counts_{};
  Step* const steps_ = reinterpret_cast<Step*>(reserve_growing_memory(UINT32_MAX * sizeof(Step)));
  LoggedAccess* const accesses_ =
      reinterpret_cast<LoggedAccess*>(reserve_growing_memory(UINT32_MAX * sizeof(LoggedAccess)));
  // The current schedule starts with this many steps of the one that was saved last.
  uint32_t saved_step_count_ = 0;
  const Part* last_part_ = nullptr;
};

}  // namespace heddle::runtime
