#include "runtime/host/detect/happens_before.h"

#include <immintrin.h>

#include <algorithm>

namespace heddle::runtime {
namespace {

constexpr uint64_t kTimesPerVector = 8;
using TimeVector [[gnu::vector_size(32), gnu::aligned(8), gnu::may_alias]] = uint32_t;

TimeVector get_time_vector(const VectorClock& clock, uint64_t index) {
  return TimeVector(clock.load_times(index));
}

uint32_t* allocate_times(UndoLog& undo_log, uint64_t count) {
  return reinterpret_cast<uint32_t*>(undo_log.allocate<uint64_t>(count / 2));
}

inline bool is_covered_by(const VectorClock& clock, const VectorClock& other) {
  __m256i is_later{};
  for (uint64_t index = 0; index < clock.size; index += kTimesPerVector) {
    is_later |= __m256i(get_time_vector(clock, index) > get_time_vector(other, index));
  }
  return _mm256_testz_si256(is_later, is_later) != 0;
}

}  // namespace

void HappensBefore::create_thread(ThreadId parent, ThreadId child) {
  undo_log_.modify(is_concurrent_) = 1;
  release_clock(parent, threads_[child].clock);
}

void HappensBefore::acquire_clock(ThreadId thread, const VectorClock& object) {
  acquire_other_times(thread, threads_[thread].clock, object);
}

void HappensBefore::release_clock(ThreadId thread, VectorClock& object) {
  if (is_concurrent_ != 0) merge_clock(object, publish_clock(thread));
}

void HappensBefore::release_last_operation(ThreadId thread, VectorClock& object) {
  merge_clock(object, copy_clock(thread, threads_[thread].operation_time));
}

void HappensBefore::apply_fence(ThreadId thread, int order) {
  if (is_acquire_order(order)) acquire_clock(thread, threads_[thread].pending_acquire);
  if (is_release_order(order)) release_clock(thread, threads_[thread].release_fence);
}

void HappensBefore::apply_atomic_read(ThreadId thread, const VectorClock& object, int order) {
  ThreadClocks& clocks = threads_[thread];
  acquire_other_times(thread, is_acquire_order(order) ? clocks.clock : clocks.pending_acquire,
                      object);
}

FencedWriteId HappensBefore::apply_atomic_write(ThreadId thread, VectorClock& object, int order,
                                                bool is_read_modify_write) {
  if (is_concurrent_ == 0) return 0;
  const VectorClock published =
      is_release_order(order) ? publish_clock(thread) : threads_[thread].release_fence;
  if (is_read_modify_write) {
    merge_clock(object, published);
  } else {
    undo_log_.modify(object) = published;
  }
  if (is_release_order(order) || published.size == 0) return 0;
  fenced_writes_[++undo_log_.modify(fenced_write_count_)] = {thread, published.get_time(thread)};
  return fenced_write_count_;
}

void HappensBefore::add_reader(FencedWriteId write, ThreadId thread) {
  if (fenced_writes_[write].thread == thread) return;
  const Reader*& readers = fenced_writes_[write].readers;
  for (const Reader* reader = readers; reader != nullptr; reader = reader->next) {
    if (reader->thread == thread) return;
  }
  Reader* reader = undo_log_.allocate<Reader>();
  *reader = {thread, get_time(thread), readers};
  undo_log_.modify(readers) = reader;
}

FencedWriteId HappensBefore::link_fenced_write(FencedWriteId previous, ThreadId thread,
                                               FencedWriteId write, bool is_read_modify_write) {
  // A store by another thread does not depend on the previous write.
  const bool is_successor =
      previous != 0 && (is_read_modify_write || fenced_writes_[previous].thread == thread);
  if (!is_successor) return write;
  if (write == 0) return previous;
  undo_log_.modify(fenced_writes_[previous].successor) = write;
  return write;
}

bool HappensBefore::has_observed(const ObservationPoint& observation_point,
                                 FencedWriteId write) const {
  if (write == 0 ||
      !observation_point.is_after(fenced_writes_[write].thread, fenced_writes_[write].fence_time)) {
    return false;
  }
  for (; write != 0; write = fenced_writes_[write].successor) {
    for (const Reader* reader = fenced_writes_[write].readers; reader != nullptr;
         reader = reader->next) {
      const bool is_later =
          reader->thread == observation_point.thread && reader->time > observation_point.time;
      if (!is_later && observation_point.is_after(reader->thread, reader->time)) return true;
    }
  }
  return false;
}

VectorClock HappensBefore::join_clocks(const VectorClock& left, const VectorClock& right) {
  const uint64_t size = std::max(left.size, right.size);
  uint32_t* values = allocate_times(undo_log_, size);
  for (uint64_t index = 0; index < size; index += kTimesPerVector) {
    const TimeVector left_times = get_time_vector(left, index);
    const TimeVector right_times = get_time_vector(right, index);
    *reinterpret_cast<TimeVector*>(values + index) =
        left_times > right_times ? left_times : right_times;
  }
  return {values, size};
}

void HappensBefore::merge_clock(VectorClock& target, const VectorClock& source) {
  if (is_covered_by(source, target)) return;
  undo_log_.modify(target) = is_covered_by(target, source) ? source : join_clocks(target, source);
}

VectorClock HappensBefore::publish_clock(ThreadId thread) {
  return copy_clock(thread, undo_log_.modify<ThreadTimes>(threads_[thread]).time++);
}

VectorClock HappensBefore::copy_clock(ThreadId thread, uint32_t time) {
  const ThreadClocks& clocks = threads_[thread];
  const uint64_t size = std::max(clocks.clock.size, align_up(thread + 1, kTimesPerVector));
  uint32_t* values = allocate_times(undo_log_, size);
  // A separate store of `time` would stall the caller's load of the vector.
  for (uint32_t index = 0; index < size; index += kTimesPerVector) {
    *reinterpret_cast<TimeVector*>(values + index) =
        TimeVector{0, 1, 2, 3, 4, 5, 6, 7} + index == thread ? TimeVector{} + time
                                                             : get_time_vector(clocks.clock, index);
  }
  return {values, size};
}

}  // namespace heddle::runtime
