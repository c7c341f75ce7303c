// The loops at which a heuristic has excluded an enabled thread, for the report.
#pragma once

#include <array>

#include "runtime/host/scheduler/repeated_steps.h"
#include "runtime/host/support/undo_list.h"

namespace heddle::runtime {

class RestrictedLoops {
 public:
  explicit RestrictedLoops(UndoLog& undo_log) : undo_log_(undo_log) {}

  // If `thread` is excluded later, `loop` is the cause.
  void set_current_loop(ThreadId thread, LoopId loop) {
    undo_log_.modify(current_loops_[thread]) = loop;
    undo_log_.insert_thread(located_threads_, thread);
    undo_log_.set_membership(unlisted_threads_, thread, !loops_.contains(loop));
  }
  bool has_located_loop() const { return !located_threads_.empty(); }
  LoopId get_current_loop(ThreadId thread) const { return current_loops_[thread]; }

  void record_excluded_threads(const ThreadSet& excluded) {
    const ThreadSet threads = excluded & unlisted_threads_;
    for (ThreadId thread : threads) {
      undo_log_.erase_thread(unlisted_threads_, thread);
      add_loop(get_current_loop(thread));
    }
  }
  void add_loop(LoopId loop) {
    if (!loops_.contains(loop)) loops_.push_front(undo_log_, loop);
  }

  const UndoList<LoopId>& get_loops() const { return loops_; }

 private:
  UndoLog& undo_log_;
  UndoList<LoopId> loops_;
  ThreadSet located_threads_;
  ThreadSet unlisted_threads_;  // Those whose current loop may be missing from loops_.
  std::array<uint64_t, kMaxThreadCount> current_loops_{};
};

}  // namespace heddle::runtime
