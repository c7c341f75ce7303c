// A thread spins if it arrives at an operation with the registers and stack that it had there
// before, while the objects that it used in between have their old values again and it wrote
// nothing else. Another iteration would do the same, so the thread is disabled until another thread
// changes one of those objects.
//
// A loop that changes an object and restores it may be disabled while it holds a lock. If another
// thread needs that object, the loop advances step by step until it has changed the object.
//
// State inside uninstrumented code may be unseen. So before the schedule is called a hang, each
// spinning thread runs alone for a while, to confirm that it does not leave its loop.
#pragma once

#include <array>
#include <functional>

#include "runtime/host/model/primitive.h"

namespace heddle::runtime {

class SpinDetector {
 public:
  enum class Verdict {
    kRunning,
    kSpinning,
    kSpinningWithChanges,  // Each iteration changes an object and restores it, as locking does.
    kLeftLoop,             // It was disabled as spinning, but has left its loop unaided.
  };

  explicit SpinDetector(SyncState& sync) : sync_(sync) {}

  // `thread` has reached its next visible operation. A spinning thread is disabled unless it is
  // being confirmed.
  Verdict note_arrival(ThreadId thread, const Context& context, const Request& request);
  // The operation of the last arrival has been executed, on an object that held `old_state`.
  void note_step(const Operation& operation, Word old_state);
  // `thread` has changed the object at `address`.
  void note_change(ThreadId thread, uint64_t address, SyncObject& object);
  // `thread` has changed the bytes of `range`, which other atomic objects may include.
  void note_overlapping_change(ThreadId thread, AddressRange range);
  // A thread has started to wait at `address`, so a signal or futex wake there has an effect.
  void note_new_waiter(uint64_t address);
  // `thread` has done something that an iteration of a spin cannot do.
  void note_side_effect(ThreadId thread);
  // As above, and it may end loops that poll plain memory.
  void note_shared_write(ThreadId thread);
  // The next iteration of `thread` may differ although none of its objects has changed.
  void interrupt_spin(ThreadId thread);

  // Enables, for one step, the spinning threads whose loop changes an object that another thread
  // has read since, or for whose address `is_awaited` holds. If `is_limited`, a thread that has
  // repeated its loop a few times is left out. Returns whether it has enabled any.
  bool advance_obstructing_threads(const std::function<bool(uint64_t)>& is_awaited,
                                   bool is_limited);
  // Enables one spinning thread that is not confirmed. Returns false if there is none.
  bool start_confirmation();

  const ThreadSet& get_spinning_threads() const { return sets_.spinning; }

 private:
  static constexpr uint64_t kMaxLoopLength = 256;

  struct StackHashes {
    uint64_t top;
    uint64_t full;  // 0 if it was not computed.
  };

  struct Visit {
    StackHashes stack;
    uint64_t address;
    std::array<uint64_t, 2> old_state;
    uint32_t size;
    bool is_changed;
    bool is_wake;
  };

  // The visits since the thread's last side effect are numbered from `begin` to `end`, which is the
  // pending one. Visit N is at index N % kMaxLoopLength.
  struct ThreadHistory {
    uint64_t begin;
    uint64_t end;
    uint64_t loop_begin;  // While it spins.
    uint64_t confirmation_steps_left;
    uint64_t advanced_step_count;  // By limited calls of advance_obstructing_threads in this spin.
    std::array<uint64_t, kMaxLoopLength> hashes;  // Of the registers and the request.
    std::array<Visit, kMaxLoopLength> visits;
  };

  struct ThreadSets {
    ThreadSet spinning;
    ThreadSet confirmed;
    ThreadSet without_objects;  // Spinning threads whose loop only yields or sleeps.
    ThreadSet wakers;           // The threads that have ever made a signal or futex wake.
  };

  Verdict find_loop(ThreadId thread, const Context& context, const Request& request);
  Verdict check_loop(ThreadId thread, uint64_t loop_begin);
  // Drops the visits of `thread` up to the last one for which `is_outdated` holds.
  void drop_visits(ThreadId thread, auto is_outdated);
  void enable_thread(ThreadId thread);

  SyncState& sync_;
  ThreadSets sets_;
  ThreadHistory* const histories_ = reinterpret_cast<ThreadHistory*>(
      reserve_host_memory(kMaxThreadCount * sizeof(ThreadHistory)));
};

}  // namespace heddle::runtime
