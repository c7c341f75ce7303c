#include "runtime/host/scheduler/deadlines.h"

#include "runtime/host/support/thread_sets.h"

namespace heddle::runtime {
namespace {

// A reading takes at most this fraction of the time until the end of a long wait.
constexpr uint64_t kPolledReadingDivisor = 8;
constexpr uint64_t kReadingDivisor = 4096;
// It also takes at most this fraction of the time for which a thread has been due without running.
constexpr uint64_t kDelayDivisor = 256;

// The deadline of a loop that polls the clock is unknown. So that such loops end in the order of
// their deadlines, a reading above kShortReadingNs takes at most this fraction of the elapsed time.
constexpr uint64_t kElapsedTimeDivisor = 32;
constexpr uint64_t kShortReadingNs = 125'000'000;

}  // namespace

const Deadlines::Wait& Deadlines::find_earliest_wait(const ThreadSet& waiting) const {
  const Wait* earliest = &waits_[waiting.find_first()];
  for (ThreadId thread : waiting) {
    if (waits_[thread].deadline_ns < earliest->deadline_ns) earliest = &waits_[thread];
  }
  return *earliest;
}

bool Deadlines::has_sleeper(const ThreadSet& waiting) const {
  bool is_found = false;
  for (ThreadId thread : waiting) is_found |= waits_[thread].is_sleep;
  return is_found;
}

void Deadlines::start_wait(ThreadId thread, uint64_t deadline_ns, uint64_t work_time_ns,
                           bool is_sleep) {
  const uint64_t time_ns = clock_.get_time_ns();
  deadline_ns = std::max(std::min(deadline_ns, VirtualClock::kMaxTimeNs), time_ns);
  undo_log_.modify(waits_[thread]) = {deadline_ns, deadline_ns - time_ns, work_time_ns, is_sleep,
                                      clock_offsets_ns_[thread]};
  undo_log_.insert_thread(timed_, thread);
  undo_log_.set_membership(due_, thread, deadline_ns == time_ns);
}

void Deadlines::end_repetitions(const ThreadSet& spinning) {
  const ThreadSet resumed = repeating_ - spinning;
  if (resumed.empty()) return;
  const uint64_t time_ns = clock_.get_time_ns();
  for (ThreadId thread : resumed) {
    undo_log_.erase_thread(repeating_, thread);
    if (repeat_sleep_until(thread, time_ns)) {
      undo_log_.set_membership(due_, thread, waits_[thread].deadline_ns == time_ns);
    }
  }
}

ThreadSet Deadlines::skip_repetitions(const ThreadSet& sleepers, uint64_t limit_ns) {
  uint64_t time_ns = limit_ns;
  for (ThreadId thread : sleepers) {
    const Wait& wait = waits_[thread];
    if (wait.deadline_ns >= limit_ns) continue;
    time_ns =
        std::min(time_ns, limit_ns - 1 - (limit_ns - 1 - wait.deadline_ns) % wait.duration_ns);
  }
  ThreadSet skipped;
  for (ThreadId thread : sleepers) {
    if (repeat_sleep_until(thread, time_ns)) skipped.insert(thread);
  }
  return skipped;
}

bool Deadlines::repeat_sleep_until(ThreadId thread, uint64_t time_ns) {
  Wait& wait = waits_[thread];
  if (wait.deadline_ns >= time_ns || wait.duration_ns == 0) return false;
  const uint64_t repetition_count = (time_ns - wait.deadline_ns - 1) / wait.duration_ns + 1;
  undo_log_.modify(wait).deadline_ns += repetition_count * wait.duration_ns;
  return true;
}

void Deadlines::advance_time(uint64_t time_ns) {
  clock_.advance_to(time_ns);
  update_due_threads();
}

void Deadlines::add_reading(const VirtualClock::Reading& reading, bool is_equal,
                            const ThreadSet& waiting) {
  const uint64_t divisor = clock_.is_polled() ? kPolledReadingDivisor : kReadingDivisor;
  uint64_t max_duration_ns = std::max(kShortReadingNs, clock_.get_time_ns() / kElapsedTimeDivisor);
  for (ThreadId waiter : waiting) {
    const Wait& wait = waits_[waiter];
    const uint64_t remaining_ns = wait.deadline_ns - clock_.get_time_ns();
    max_duration_ns = std::min(max_duration_ns,
                               remaining_ns / (wait.duration_ns > kMaxShortWaitNs ? divisor : 1));
  }
  for (ThreadId woken : due_) {
    const uint64_t delay_ns = clock_.get_time_ns() - waits_[woken].deadline_ns;
    max_duration_ns = std::min(max_duration_ns, delay_ns / kDelayDivisor);
  }
  clock_.add_reading(reading,
                     is_equal ? 1 : std::max(max_duration_ns, VirtualClock::kMinReadingDurationNs));
  update_due_threads();
  // A thread that wakes may end the polling, so the readings become short again.
  if (!(waiting & due_).empty()) clock_.record_change();
}

void Deadlines::hide_time(uint64_t begin_ns, ThreadId observer) {
  clock_.rewind_time(clock_.get_time_ns() - begin_ns);
  if (due_.contains(observer)) undo_log_.modify(waits_[observer]).deadline_ns = begin_ns;
  for (ThreadId thread : timed_) {
    undo_log_.set_membership(due_, thread, waits_[thread].deadline_ns <= begin_ns);
  }
}

void Deadlines::raise_clock_offsets(const ThreadSet& threads, uint64_t offset_ns) {
  for (ThreadId thread : threads) {
    undo_log_.modify(clock_offsets_ns_[thread]) = std::max(clock_offsets_ns_[thread], offset_ns);
  }
}

void Deadlines::inherit_clock_offset(ThreadId parent, ThreadId child) {
  const uint64_t source = clock_lead_.threads.contains(parent) ? clock_lead_.timer_thread : parent;
  raise_clock_offsets(make_singleton(child), clock_offsets_ns_[source]);
  if (child >= clock_lead_.timer_thread) {
    raise_clock_offsets(clock_lead_.threads, clock_lead_.duration_ns);
  }
}

void Deadlines::record_possible_stalls(uint32_t step, const ThreadSet& waiting) {
  const ThreadSet new_threads = waiting - with_possible_stall_;
  for (ThreadId thread : new_threads) {
    undo_log_.insert_thread(with_possible_stall_, thread);
    undo_log_.modify(first_stall_steps_[thread]) = step;
  }
}

uint64_t Deadlines::add_stall(uint64_t begin_ns, ThreadId running_thread, const ThreadSet& enabled,
                              const ThreadSet& waiting) {
  ThreadSet stalled = enabled | (waiting & due_);
  stalled.erase(running_thread);
  for (ThreadId thread : stalled) {
    const uint64_t runnable_ns = enabled.contains(thread) ? begin_ns : waits_[thread].deadline_ns;
    undo_log_.modify(stalls_ns_[thread]) += clock_.get_time_ns() - runnable_ns;
  }
  return find_longest_stall_ns(stalled);
}

uint64_t Deadlines::find_longest_stall_ns(const ThreadSet& threads) const {
  uint64_t longest_stall_ns = 0;
  for (ThreadId thread : threads) longest_stall_ns = std::max(longest_stall_ns, stalls_ns_[thread]);
  return longest_stall_ns;
}

void Deadlines::update_due_threads() {
  const ThreadSet pending = timed_ - due_;
  for (ThreadId thread : pending) {
    if (waits_[thread].deadline_ns <= clock_.get_time_ns()) undo_log_.insert_thread(due_, thread);
  }
}

}  // namespace heddle::runtime
