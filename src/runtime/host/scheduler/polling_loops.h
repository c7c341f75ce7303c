// Tells bounded polling loops from spins whose state changes, such as one that counts iterations.
//
// Only running a loop shows whether it ends. So a long series of polls is extended: its thread
// keeps running, up to a limit. A loop that ends before the limit follows the core rules. One that
// reaches the limit is a waiting loop: its thread yields, and the repeated iterations are removed
// from the schedule's switch points afterwards, which keeps the tree small.
//
// A long loop that ends by itself and only polls is a bounded spin. It keeps the switch points of
// its first and last iterations.
//
// An iteration that accesses other memory than the earlier ones is a part of a scan. It keeps its
// switch points if the loop ends by itself, and does not count toward the limit of polls.
#pragma once

#include <array>
#include <vector>

#include "runtime/host/model/sync_state.h"
#include "runtime/host/scheduler/repeated_steps.h"
#include "runtime/host/support/undo_list.h"

namespace heddle::runtime {

// The note_ functions apply to the thread of the current step.
class PollingLoops {
 public:
  struct Step {
    uint32_t number;
    uint64_t site;
    uint64_t object_address;
    const UseCounts& use_counts;    // Of the object.
    uint64_t remaining_step_count;  // Until the schedule's step limit.
    bool is_poll;
    bool is_changed;  // Whether the operation changed its object.
  };

  enum class LoopState { kRunning, kWaiting, kWaitingWithChanges };

  PollingLoops(UndoLog& undo_log, const ScheduleSettings& settings, LoopLocator locate_loop)
      : undo_log_(undo_log),
        max_steps_(settings.max_steps),
        max_loop_iterations_(settings.max_loop_iterations),
        locate_loop_(std::move(locate_loop)) {}

  // A read that changed nothing, or a lock operation, on the object that has `use_counts`.
  void record_poll(UseCounts& use_counts);
  // Since the thread began to run.
  uint32_t get_poll_count() const { return series_[1].poll_count; }
  bool has_polled() const { return get_poll_count() != 0; }
  // The thread changed data that other threads can see.
  void record_progress() { restart_series(0); }
  // The thread yields, sleeps or spins, so the polls before that were part of a waiting loop.
  void record_wait();
  void restart_all_series() {
    for (size_t index = 0; index < series_.size(); ++index) restart_series(index);
  }

  // While this holds, each step must be passed to record_step, after the calls above.
  bool is_repeating() const { return loops_[0].is_repeating || loops_[1].is_repeating; }
  // The thread must yield unless the result is kRunning.
  [[gnu::noinline]] LoopState record_step(const Step& step);

  // While this holds, each segment must be passed to record_segment.
  bool is_repeating_without_progress() const { return loops_[0].is_repeating; }
  // Returns whether the segment is a part of a scan.
  [[gnu::noinline]] bool record_segment(const SegmentResult& segment);

  // Estimates how many steps from `step` on can poll the object with `use_counts` without a verdict
  // or a call of the LoopLocator.
  uint64_t count_fusible_steps(uint32_t step, const UseCounts& use_counts,
                               bool makes_progress) const;

  // The steps from `step` on repeat the last iteration, whose steps have polled the objects with
  // `use_counts` without a change. Has the effect of up to `max_count` such iterations if they only
  // raise counters, but ignores the limits of an extension. Returns their number.
  uint32_t skip_idle_iterations(uint32_t step, std::span<UseCounts* const> use_counts,
                                uint32_t max_count);

  bool is_extended() const { return loops_[0].is_extended || loops_[1].is_extended; }
  uint32_t get_extended_step_count() const { return extended_step_count_; }
  // Extensions and ineffective yields start only in the first quarter of max_steps, so that they
  // cause no hang.
  bool has_spare_steps(uint64_t remaining_step_count) const {
    return remaining_step_count > max_steps_ - max_steps_ / 4;
  }
  std::vector<ExcludedSteps> list_excluded_steps() const;

 private:
  struct PollSeries {
    uint32_t number;
    uint32_t poll_count;
  };

  // A series from the step at which it repeats an object.
  struct Loop {
    uint64_t identity;        // The highest hash of a site with a repeated object.
    uint64_t last_poll_step;  // Of a repeated object.
    uint32_t first_step;
    // Follows the last step that stays a switch point. 0 before the first step.
    uint32_t first_repeated_step;
    uint32_t new_object_poll_count;  // Since the loop is long.
    uint32_t scan_segment_count;
    bool is_repeating;
    bool is_extended;
  };

  static constexpr size_t kSegmentKeyCount = 1 << 16;

  struct alignas(8) IdleSteps : StepRange {
    uint64_t first_identity;           // The hash of the first step's site and object.
    uint32_t iteration_step_count;     // 0 until that identity recurs.
    uint32_t earlier_iteration_count;  // Of the same loop, before `begin`.
    LoopId loop;                       // If is_long.
    bool is_long;
    bool has_shared_write;    // Between two of the steps.
    bool has_trailing_write;  // After any of them.
  };

  void restart_series(size_t index) {
    PollSeries& series = series_[index];
    if (series.poll_count == 0) return;
    undo_log_.modify(series) = {series.number + 1, 0};
    if (loops_[index].is_repeating) undo_log_.modify(loops_[index]) = {};
  }
  void add_idle_step(const Step& step);
  bool advance_loop(size_t index, const Step& step, bool is_kept_visit);
  // Returns false if the current series without progress has recorded `key` before.
  bool record_segment_key(uint64_t key);
  bool can_extend(const Loop& loop, const Step& step) const;
  StepRange find_excluded_idle_steps(bool precedes_wait) const;
  [[gnu::noinline]] void close_idle_steps(bool precedes_wait);

  UndoLog& undo_log_;
  const uint32_t max_steps_;
  const uint32_t max_loop_iterations_;
  const LoopLocator locate_loop_;
  // The polls of one thread: [0] since it last made progress, [1] since it began to run.
  std::array<PollSeries, 2> series_{};
  std::array<Loop, 2> loops_{};
  // By the hash of a site, the steps that each loop has had there, as long as they are kept.
  StableMap<UseCounts> visits_by_site_;
  // A direct-mapped set. After a collision a key counts as new, which keeps more switch points.
  uint64_t* const segment_keys_ =
      reinterpret_cast<uint64_t*>(reserve_host_memory(kSegmentKeyCount * sizeof(uint64_t)));
  // The latest consecutive steps that repeat a site and an object and change no object.
  IdleSteps idle_steps_{};
  uint64_t extended_step_count_ = 0;
  UndoList<ExcludedSteps> excluded_steps_;
  UndoList<uint64_t> waiting_loop_identities_;
};

}  // namespace heddle::runtime
