// The threads whose next operation would block, maintained incrementally. An operation is evaluated
// when its thread arrives at it, and again only after an event that can change the result.
//
// A plain write to an object that a thread waits for is no such event. It is a data race, and wakes
// no thread on a real machine either.
#pragma once

#include <array>

#include "runtime/host/model/primitive.h"

namespace heddle::runtime {

// A thread between two steps.
struct SuspendedThread {
  Request request;
  Context context;
  SyncObject* object;
};

using SuspendedThreads = std::array<SuspendedThread, kMaxThreadCount>;

class BlockedThreads {
 public:
  BlockedThreads(SyncState& sync, const SuspendedThreads& threads)
      : sync_(sync), threads_(threads) {}

  // Current after each call of finish_step.
  const ThreadSet& get_threads() const { return blocked_; }

  // Evaluates the operation at which `thread` is suspended.
  [[gnu::noinline]] bool is_ready(ThreadId thread) const;

  // Returns false, and blocks `next_thread`, if a plain write has made its operation block.
  bool switch_threads(ThreadId previous_thread, ThreadId next_thread);

  // An operation of `kind` has been executed on `object`, whose state is now `state`.
  void record_operation(OperationKind kind, const SyncObject& object, Word state, bool is_changed) {
    if (!object.dependents.empty()) update_dependents(kind, object, state, is_changed);
  }
  // The operations of `threads` must be evaluated again.
  void invalidate_threads(const ThreadSet& threads) { invalid_ = invalid_ | threads; }

  // The operation of `thread`, which is not running, is about to be replaced.
  void cancel_operation(ThreadId thread);

  // `thread` has run a step, and is suspended or has ended.
  void finish_step(ThreadId thread);
  // Evaluates all blocked operations again. Returns whether one has become ready.
  bool find_ready_thread();

 private:
  bool is_resuming(ThreadId thread) const;
  // A wakeup must not affect the waits of a signal handler, so a thread is among
  // SyncState::woken_threads only while it is at the wait that the wakeup has ended.
  void update_wakeup(ThreadId thread);
  bool may_block(ThreadId thread) const;
  // Returns the object whose state decides whether `thread` is ready, or null.
  SyncObject* find_awaited_object(ThreadId thread) const;
  [[gnu::noinline]] void update_dependents(OperationKind kind, const SyncObject& object, Word state,
                                           bool is_changed);
  void evaluate_thread(ThreadId thread);
  [[gnu::noinline]] void update_other_threads();

  SyncState& sync_;
  const SuspendedThreads& threads_;
  ThreadSet blocked_;
  // Of the threads in some SyncObject::dependents: those at a mutex lock, and those at the
  // resumption of a condition wait. The running thread is in no such set.
  ThreadSet locking_;
  ThreadSet resuming_;
  ThreadSet known_woken_;
  ThreadSet invalid_;  // Empty between steps.
};

}  // namespace heddle::runtime
