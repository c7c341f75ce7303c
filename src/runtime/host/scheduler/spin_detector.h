// A thread spins if it arrives at an operation with the registers and stack that it had there
// before, while the objects that it used in between have their old values again and it wrote
// nothing else. Another iteration would do the same, so the thread is disabled until another thread
// changes one of those objects.
//
// A loop that changes an object and restores it may be disabled while it holds a lock. If another
// thread needs that object, the loop advances step by step until it has changed the object.
//
// If another thread arrives at a read of an object that the loop writes, the loop gets one more
// iteration: that thread may see its intermediate values, or acquire its accesses so far. So does
// a loop with several accesses if another thread may be about to change one of its objects: that
// change may fall between two of them.
//
// Loops that raise a counter and restore it enable each other, so they are never all disabled. To
// let a third thread see the counter at rest, such a loop is disabled before its first update once
// another thread has interrupted it. If that goes on, it alternates with the other extreme.
//
// A loop that sleeps is disabled at its sleep, so that it sees a change only when that sleep ends.
// If its iterations have kSpinWindowSize steps or more, it is left to BackoffLoops.
//
// State inside uninstrumented code may be unseen. So before the schedule is called a hang, each
// spinning thread runs alone for a while, to confirm that it does not leave its loop.
#pragma once

#include <array>
#include <functional>

#include "runtime/host/model/fused_steps.h"
#include "runtime/host/scheduler/backoff_loops.h"

namespace heddle::runtime {

class SpinDetector {
 public:
  enum class SpinState {
    kRunning,
    kSpinning,
    kSpinningWithChanges,  // Each iteration changes an object and restores it, as locking does.
    kLeftLoop,             // It was disabled as spinning, but has left its loop unaided.
    kUndecided,            // The arrival may repeat one whose stack is unknown.
  };

  // The top of the stack matters only if the registers repeat, which never happens at most sites.
  enum class StackHashing {
    kAlways,
    kLearning,      // As kAlways, and it notes the sites at which the registers repeat.
    kAtKnownSites,  // A repetition at any other site is undecided.
  };

  SpinDetector(SyncState& sync, uint32_t max_loop_iterations);

  void set_stack_hashing(StackHashing hashing) { stack_hashing_ = hashing; }

  // `thread` has reached its next visible operation. A spinning thread is disabled unless it is
  // being confirmed. `arrival_hash` is the result of hash_arrival.
  SpinState record_arrival(ThreadId thread, uint32_t step_count, const Context& context,
                           const Request& request, uint64_t arrival_hash);
  // The operation of the last arrival, at `context`, has been executed on an object that held
  // `old_state`.
  void record_step(const Operation& operation, Word old_state, const Context& context);
  // These four are for StepFusion. The first describes the last step of `thread`.
  uint64_t get_last_state(ThreadId thread) const {
    return get_visit(thread, histories_[thread].end - 1).old_state[0];
  }
  // Returns the hash_arrival of the pending visit, or of the one `distance` steps earlier.
  uint64_t get_arrival_hash(ThreadId thread, uint32_t distance) const {
    return get_visit(thread, histories_[thread].end - distance).hash;
  }
  // Whether arrivals of `thread` that repeat no visit change nothing but its visits.
  bool is_steady(ThreadId thread) const {
    return histories_[thread].granted_step_count == 0 && sets_.plain_readers.empty();
  }
  // Adds the visits of `steps`, which repeat the last iteration of `thread`. Returns false if one
  // of them may equal an earlier visit.
  bool add_fused_steps(ThreadId thread, const FusionPlan& plan, const FusedSteps& steps);

  // `thread` has changed the object at `address`.
  void record_change(ThreadId thread, uint64_t address, SyncObject& object) {
    if (object.observers.size() > (object.observers.contains(thread) ? 1 : 0)) {
      drop_other_observers(thread, address, object);
    }
  }
  // `thread` has changed the bytes of `range`, which other atomic objects may include.
  [[gnu::noinline]] void record_overlapping_change(ThreadId thread, AddressRange range);
  // A system call of `thread` changes the bytes of `range`, which may be large.
  void record_kernel_write(ThreadId thread, AddressRange range);
  // A thread has ended, which releases its robust mutexes without changing their states.
  void record_thread_end();
  // A thread has started to wait at `address`, so a signal or futex wake there has an effect.
  [[gnu::noinline]] void record_new_waiter(uint64_t address);
  // Grants an iteration to the disabled loops whose accesses conflict with `request`.
  [[gnu::noinline]] void resume_conflicting_loops(const Request& request);
  // `thread` has done something that an iteration of a spin cannot do.
  void record_side_effect(ThreadId thread) {
    backoff_loops_.record_activity();
    VisitNumbers& numbers = histories_[thread];
    if (numbers.begin != numbers.end) sync_.undo_log.modify(numbers).begin = numbers.end;
  }
  // As above, and it may end loops that poll plain memory.
  void record_shared_write(ThreadId thread);
  // The next iteration of `thread` may differ although none of its objects has changed.
  [[gnu::noinline]] void interrupt_spin(ThreadId thread);

  // Enables, for one step, the spinning threads whose loop changes an object that another thread
  // has read since, or for whose address `is_awaited` holds. If `is_limited`, a thread that has
  // repeated its loop a few times is left out. Returns whether it has enabled any.
  bool advance_blocking_spinners(const std::function<bool(uint64_t)>& is_awaited, bool is_limited);
  // Enables one spinning thread that is not confirmed. Returns false if there is none.
  bool start_confirmation();

  // The spinning threads that changes have enabled very often, each time too briefly to proceed.
  [[gnu::noinline]] ThreadSet list_starved_threads() const;

  // A granted iteration is deferred if time has passed while `thread` was disabled. Returns its
  // remaining steps, or 0.
  uint32_t count_deferred_steps(ThreadId thread) const {
    const ThreadHistory& history = histories_[thread];
    const bool is_deferred =
        history.begin <= history.loop_begin && history.grant_time_ns != history.disabled_time_ns;
    return is_deferred ? history.granted_step_count : 0;
  }

  BackoffLoops& get_backoff_loops() { return backoff_loops_; }
  const ThreadSet& get_spinning_threads() const { return sets_.spinning; }
  // Whether the last steps before `step_count` were those of spinning threads that enable each
  // other.
  bool is_livelock(uint32_t step_count) const;

 private:
  static constexpr uint32_t kMaxLoopLength = kSpinWindowSize;
  static constexpr uint32_t kVisitCapacity = 2048;

  // Each is 0 if it was not computed.
  struct StackHashes {
    uint64_t top;
    uint64_t full;
  };

  struct alignas(kLineSize) Visit {
    uint64_t hash;  // Of the registers and the request.
    StackHashes stack;
    uint64_t address;
    std::array<uint64_t, 2> old_state;
    uint32_t size;
    bool is_changed;
    bool is_increase;
    bool is_store;
    bool is_exchange_or_lock;  // Any operation but a load, a store or an update of an atomic.
    bool is_wake;
    bool is_sleep;
    bool is_robust_lock;
    bool is_plain_load;  // Its object may change without a step.
    bool is_inexact;     // Its hashes of the stack may be unknown.

    bool overlaps(AddressRange range) const {
      return address < range.end && address + size > range.begin;
    }
  };

  // The visits since the thread's last side effect are numbered from `begin` to `end`, which is the
  // pending one.
  struct VisitNumbers {
    uint32_t begin;
    uint32_t end;
  };

  struct ThreadHistory : VisitNumbers {
    uint64_t loop_begin;  // While it spins.
    uint64_t confirmation_steps_left;
    uint64_t advanced_step_count;  // By limited calls of advance_blocking_spinners in this spin.
    uint64_t granted_step_count;   // The arrivals for which it stays enabled although it spins.
    uint64_t disabled_time_ns;
    uint64_t grant_time_ns;
    // How often in a row it has been disabled with spin_hash, without changing an object.
    uint64_t repeated_spin_count;
    uint64_t spin_hash;
    uint64_t counter_stops_left;  // How often stops_at_counter still chooses where it is disabled.
  };

  // A visit's tag has 16 bits of its hash, above 16 of the hash of its stack top. The search for an
  // equal visit compares a block of them at once.
  static constexpr uint32_t kTagBlockSize = 32;
  using TagBlock = std::array<uint32_t, kTagBlockSize>;

  // Visit N is at index N % kVisitCapacity. Until the index wraps, a visit overwrites nothing that
  // an earlier step can read, and needs no entry in the undo log.
  struct Visits {
    std::array<TagBlock, kVisitCapacity / kTagBlockSize> tags;
    std::array<Visit, kVisitCapacity> details;
    std::array<uint8_t, 5 * kLineSize> padding;  // Spreads the threads over the cache sets.
  };

  // Verdicts of kSpinningWithChanges in close succession, without a shared write in between.
  struct SpinSeries {
    uint32_t detection_count;
    uint32_t last_step_count;
    uint64_t counter_stop_count;  // The verdicts for which stops_at_counter has chosen the step.
  };

  struct ThreadSets {
    ThreadSet spinning;
    ThreadSet confirmed;
    ThreadSet without_objects;  // Spinning threads whose loop only yields or sleeps.
    ThreadSet writers;          // Spinning threads whose loop changes or stores to an object.
    ThreadSet interruptible;    // Spinning threads that get an iteration before a change.
    ThreadSet plain_readers;    // The threads that have ever had a plain load as a step.
    ThreadSet wakers;           // The threads that have ever made a signal or futex wake.
  };

  Visit& get_visit(ThreadId thread, uint32_t number) const {
    return visits_[thread].details[number % kVisitCapacity];
  }
  // Whether the undo log needs the visit that visit `number` replaces.
  bool needs_replaced_visit(ThreadId thread, uint32_t number);
  void save_visit(ThreadId thread, uint32_t number);
  uint32_t& get_tag(ThreadId thread, uint32_t number) const {
    return visits_[thread].tags[number % kVisitCapacity / kTagBlockSize][number % kTagBlockSize];
  }
  SpinState find_loop(ThreadId thread, const Context& context, const Request& request,
                      uint64_t arrival_hash);
  // These two are for the pending `visit`.
  void hash_stack_top(ThreadId thread, const Context& context, Visit& visit);
  bool has_equal_registers(ThreadId thread, const Visit& visit) const;
  [[gnu::noinline]] SpinState search_visits(ThreadId thread, const Context& context);
  // Calls `visit` with the number of each earlier visit whose tag `matches`, the latest first,
  // until that returns true.
  void for_each_match(ThreadId thread, auto matches, auto visit) const;
  // Whether `address` names the same byte for `thread` as in the selected process.
  bool is_same_object(ThreadId thread, uint64_t address) const;
  bool has_other_value(const Visit& visit) const;
  [[gnu::noinline]] SpinState check_loop(ThreadId thread, uint32_t loop_begin);
  // Returns false if the loop must continue to its sleep, or to an update of its counter.
  [[gnu::noinline]] bool disable_thread(ThreadId thread, const Request& request);
  // Returns false if the loop has a counter, and its pending operation is not the chosen update.
  bool stops_at_counter(ThreadId thread);
  // Returns the lowest address that the loop changes only by updates, or UINT64_MAX.
  uint64_t find_counter_address(ThreadId thread) const;
  [[gnu::noinline]] void drop_other_observers(ThreadId thread, uint64_t address,
                                              SyncObject& object);
  // Drops the visits of `thread` up to the last one for which `is_outdated` holds.
  void drop_visits(ThreadId thread, auto is_outdated);
  [[gnu::noinline]] void record_plain_write();
  [[gnu::noinline]] void enable_thread(ThreadId thread);

  SyncState& sync_;
  const uint32_t max_repeated_spin_count_;
  StackHashing stack_hashing_ = StackHashing::kAlways;
  std::bitset<16384> repeating_sites_;  // By a hash of the instruction address.
  ThreadSets sets_;
  BackoffLoops backoff_loops_;
  SpinSeries spin_series_{};
  std::array<ThreadHistory, kMaxThreadCount> histories_{};
  // The number of each thread's first new visit since the undo log had `mark_count`.
  struct FirstVisit {
    uint64_t mark_count;
    uint32_t number;
  };
  std::array<FirstVisit, kMaxThreadCount> first_visits_{};
  Visits* const visits_ =
      reinterpret_cast<Visits*>(reserve_host_memory(kMaxThreadCount * sizeof(Visits)));
};

}  // namespace heddle::runtime
