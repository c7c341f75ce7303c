// The happens-before relation of the C++20 memory model, as vector clocks.
#pragma once

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "runtime/host/support/undo_log.h"

namespace heddle::runtime {

// Immutable, so a copy shares the values.
struct VectorClock {
  const uint32_t* values = nullptr;
  uint64_t size = 0;  // A multiple of 8.

  uint32_t get_time(ThreadId thread) const { return thread < size ? values[thread] : 0; }

  // The times of 8 threads from `index` on, which is a multiple of 8.
  __m256i load_times(uint64_t index) const {
    return index < size ? _mm256_loadu_si256(reinterpret_cast<const __m256i*>(values + index))
                        : __m256i{};
  }

  // Whether a thread other than `ignored_thread` has a later time than in `other`.
  bool has_later_time(const VectorClock& other, ThreadId ignored_thread) const {
    using Times [[gnu::vector_size(32)]] = uint32_t;
    Times threads{0, 1, 2, 3, 4, 5, 6, 7};
    __m256i is_later{};
    for (uint64_t index = 0; index < size; index += 8, threads += 8) {
      is_later |= __m256i((Times(load_times(index)) > Times(other.load_times(index))) &
                          (threads != ignored_thread));
    }
    return _mm256_testz_si256(is_later, is_later) == 0;
  }

  // Calls visit(thread) for each thread that has another time in `other`, lowest first.
  void for_each_difference(const VectorClock& other, auto visit) const {
    for (uint64_t index = 0; index < std::max(size, other.size); index += 8) {
      const __m256i is_equal = _mm256_cmpeq_epi32(load_times(index), other.load_times(index));
      for (uint32_t lanes = _mm256_movemask_ps(_mm256_castsi256_ps(is_equal)) ^ 0xff; lanes != 0;
           lanes &= lanes - 1) {
        visit(static_cast<ThreadId>(index + std::countr_zero(lanes)));
      }
    }
  }
};

// `order` is a std::memory_order.
constexpr bool is_acquire_order(int order) {
  return order != __ATOMIC_RELAXED && order != __ATOMIC_RELEASE;
}
constexpr bool is_release_order(int order) { return order >= __ATOMIC_RELEASE; }

// A fenced write is a relaxed atomic write after a release fence. It does not happen before the
// threads that synchronize through it, since it follows the fence. Yet a thread that has acquired
// the fence and has read the written value, or a successor of it, may free the object, as reference
// counts do. Fenced writes are numbered from 1.
using FencedWriteId = uint32_t;

// The accesses that happen before one point in a thread. It stays valid while the thread goes on.
struct ObservationPoint {
  ThreadId thread;
  uint32_t time;  // The thread's own accesses up to this time precede the point.
  VectorClock clock;

  // For an access that was executed before the point.
  bool is_after(ThreadId earlier_thread, uint32_t earlier_time) const {
    return earlier_thread == thread || earlier_time <= clock.get_time(earlier_thread);
  }
};

// Nothing is recorded before the second thread starts, whose creation orders all that came before.
class HappensBefore {
 public:
  explicit HappensBefore(UndoLog& undo_log) : undo_log_(undo_log) {}

  void create_thread(ThreadId parent, ThreadId child);

  // The time with which an access that `thread` makes now is recorded.
  uint32_t get_time(ThreadId thread) const { return threads_[thread].time; }

  // The component of `thread` itself may be older than its time.
  const VectorClock& get_clock(ThreadId thread) const { return threads_[thread].clock; }

  // Returns whether the access of `earlier_thread` at `time` happens before `thread`'s next one.
  bool is_ordered(ThreadId earlier_thread, uint32_t time, ThreadId thread) const {
    return earlier_thread == thread || time <= threads_[thread].clock.get_time(earlier_thread);
  }

  // Returns whether the fence of `write`, and a read of its value or of a successor, happen before
  // `thread`'s next access. Returns false if `write` is 0.
  bool has_observed(ThreadId thread, FencedWriteId write) const {
    return has_observed({thread, UINT32_MAX, get_clock(thread)}, write);
  }
  bool has_observed(const ObservationPoint& observation_point, FencedWriteId write) const;

  // Calls `function` while `thread` has its earlier clock `clock` again.
  void call_with_clock(ThreadId thread, VectorClock clock, auto function) {
    std::swap(threads_[thread].clock, clock);
    function();
    threads_[thread].clock = clock;
  }

  void merge_clock(VectorClock& target, const VectorClock& source);
  void acquire_clock(ThreadId thread, const VectorClock& object);
  void release_clock(ThreadId thread, VectorClock& object);
  // Whether `object` covers an access of another thread that does not happen before `thread`.
  bool has_unordered_access(ThreadId thread, const VectorClock& object) const {
    return object.has_later_time(threads_[thread].clock, thread);
  }

  // Call this after each visible operation of `thread`. Its following accesses get a later time.
  void end_operation(ThreadId thread) {
    if (is_concurrent_ == 0) return;
    ThreadTimes& times = undo_log_.modify<ThreadTimes>(threads_[thread]);
    times.operation_time = times.time++;
  }
  // As release_clock, without the accesses since the last operation of `thread`.
  void release_last_operation(ThreadId thread, VectorClock& object);

  // `order` is a std::memory_order.
  void apply_fence(ThreadId thread, int order);
  void apply_atomic_read(ThreadId thread, const VectorClock& object, int order);
  // A read-modify-write continues the object's release sequences, and a store ends them. Returns
  // 0 unless the write is fenced.
  FencedWriteId apply_atomic_write(ThreadId thread, VectorClock& object, int order,
                                   bool is_read_modify_write);

  void add_reader(FencedWriteId write, ThreadId thread);
  // `thread` has written an object on which reads observed `previous`. Returns what they observe
  // now. Each FencedWriteId may be 0.
  FencedWriteId link_fenced_write(FencedWriteId previous, ThreadId thread, FencedWriteId write,
                                  bool is_read_modify_write);

 private:
  struct alignas(8) ThreadTimes {
    uint32_t time = 1;
    uint32_t operation_time = 0;  // At the end of the thread's last operation.
  };

  struct ThreadClocks : ThreadTimes {
    VectorClock clock;
    VectorClock release_fence;    // What its last release fence published.
    VectorClock pending_acquire;  // What its next acquire fence acquires.
  };

  struct Reader {
    ThreadId thread;
    uint32_t time;
    const Reader* next;
  };

  struct FencedWrite {
    ThreadId thread;
    uint32_t fence_time;
    uint64_t successor;  // A FencedWriteId, or 0.
    const Reader* readers;
  };

  // A thread mostly acquires only its own releases. `target` then keeps its values, so that the
  // race filter sees one clock.
  void acquire_other_times(ThreadId thread, VectorClock& target, const VectorClock& source) {
    if (source.has_later_time(target, thread)) merge_clock(target, source);
  }
  VectorClock join_clocks(const VectorClock& left, const VectorClock& right);
  // Returns the clock of everything that `thread` has done, and advances its time.
  VectorClock publish_clock(ThreadId thread);
  // Returns the clock of `thread` with `time` as its own component.
  VectorClock copy_clock(ThreadId thread, uint32_t time);

  UndoLog& undo_log_;
  uint64_t is_concurrent_ = 0;
  std::array<ThreadClocks, kMaxThreadCount> threads_;
  uint64_t fenced_write_count_ = 0;
  FencedWrite* const fenced_writes_ =
      reinterpret_cast<FencedWrite*>(reserve_host_memory(UINT32_MAX * sizeof(FencedWrite)));
};

}  // namespace heddle::runtime
