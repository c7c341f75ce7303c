// What the kernel model needs from the scheduler: steps, waits, time and happens-before edges.
#pragma once

#include <cstdint>
#include <ctime>

#include "runtime/abi/request.h"
#include "runtime/guest/kernel/clocks.h"
#include "search/schedule/thread_set.h"

namespace heddle::runtime {

inline constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;

// The threads that have changed an object, in enough detail to omit the requests for
// happens-before edges that can have no effect.
class ChangingThreads {
 public:
  // Returns false, and adds nothing, if the program has created no thread yet.
  bool add_current_thread();
  bool has_other_thread() const;

 private:
  uint16_t code_ = 0;  // 0 if none, 1 + the thread if only one, and UINT16_MAX if several.
};

// Orders the calls that observe a change after the calls that made it.
class OrderingClock {
 public:
  void release();
  void acquire() const;

 private:
  ChangingThreads releasers_;
};

// Makes the visible operation of a call on `object`, which may be null.
void begin_step(const void* object);

// Blocks until wake_threads names this thread, and returns 0. Returns -ETIMEDOUT at `deadline_ns`
// and -EINTR if a signal needs handling. A deadlock report shows the thread's message.
int wait_for_wakeup(uint64_t deadline_ns = kNeverNs);

// As above, as a member of `waiters`.
int wait_in_queue(ThreadSet& waiters, uint64_t deadline_ns = kNeverNs);

// These ignore a thread that is not in wait_for_wakeup.
void wake_thread(ThreadId thread);
void wake_threads(const ThreadSet& threads);

// Makes `thread` run its signal handlers before its pending operation.
void interrupt_thread(ThreadId thread);

// Returns the lowest unfinished thread from `minimum` up, or ThreadSet::kEnd.
ThreadId find_unfinished_thread(ThreadId minimum);
// Includes the finished threads.
ThreadId count_threads();

uint64_t read_virtual_time_ns();

// For a call that is about to return while a timer is pending: a thread that was runnable may have
// been delayed until `deadline_ns`, unless that is kNeverNs. Returns whether it was.
bool offer_delay(uint64_t deadline_ns);

// Returns the deadline that is `duration_ns` from now, or kNeverNs.
uint64_t compute_deadline_ns(uint64_t duration_ns);

// The real time in ticks of 4 ms, as in the kernel. Reading it takes no time.
timespec read_file_time();
timespec to_real_time(uint64_t virtual_time_ns);

// Makes a KernelCommand other than kCall, and returns its reply.
Word send_kernel_request(const void* object, Word value, Word operand);

inline bool is_valid_duration(const timespec& duration) {
  return duration.tv_sec >= 0 && duration.tv_nsec >= 0 && duration.tv_nsec < kNanosecondsPerSecond;
}

// `duration` must be valid. The result is at most kNeverNs.
inline uint64_t to_nanoseconds(const timespec& duration) {
  if (static_cast<uint64_t>(duration.tv_sec) >= kNeverNs / kNanosecondsPerSecond) return kNeverNs;
  return duration.tv_sec * kNanosecondsPerSecond + duration.tv_nsec;
}

inline timespec to_timespec(int64_t duration_ns) {
  return {duration_ns / kNanosecondsPerSecond, duration_ns % kNanosecondsPerSecond};
}

}  // namespace heddle::runtime
