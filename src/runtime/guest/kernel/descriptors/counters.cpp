// eventfd and timerfd.

#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <algorithm>

#include "runtime/guest/kernel/core/call_table.h"
#include "runtime/guest/kernel/core/interval_timer.h"
#include "runtime/guest/kernel/descriptors/open_file.h"
#include "runtime/guest/kernel/files/inode.h"

namespace heddle::runtime {
namespace {

struct EventCounter final : OpenFile {
  static constexpr uint64_t kMaxCount = UINT64_MAX - 1;

  EventCounter(uint32_t count, int flags)
      : OpenFile(FileKind::kEventCounter, create_inode(0600), O_RDWR | (flags & O_NONBLOCK)),
        count(count),
        is_semaphore((flags & EFD_SEMAPHORE) != 0) {}

  int64_t read_bytes(Transfer& transfer) override {
    if (transfer.get_remaining_size() < sizeof count) return -EINVAL;
    if (count == 0) return -EAGAIN;
    const uint64_t value = is_semaphore ? 1 : count;
    count -= value;
    write_clock.acquire();
    transfer.store_bytes(&value, sizeof value);
    if (value > UINT32_MAX || count > UINT32_MAX) overflow_clock.release();
    notify_waiters(EPOLLOUT);
    return 0;
  }

  int64_t write_bytes(Transfer& transfer) override {
    if (transfer.get_remaining_size() < sizeof count) return -EINVAL;
    uint64_t value = 0;
    Transfer(transfer).load_bytes(&value, sizeof value);
    if (value > kMaxCount) return -EINVAL;
    return add_count(value) ? static_cast<int64_t>(sizeof value) : -EAGAIN;
  }

  // Returns false if the count would overflow.
  bool add_count(uint64_t value) {
    if (value > kMaxCount - count) return false;
    count += value;
    overflow_clock.acquire();
    write_clock.release();
    notify_waiters(EPOLLIN);
    return true;
  }

  uint32_t get_events() override {
    return (count != 0 ? uint32_t{EPOLLIN} : 0) | (count < kMaxCount ? uint32_t{EPOLLOUT} : 0);
  }

  void acquire_events(uint32_t events) override {
    if ((events & EPOLLIN) != 0) write_clock.acquire();
    if ((events & EPOLLOUT) != 0) overflow_clock.acquire();
  }

  uint64_t count;
  const bool is_semaphore;
  OrderingClock write_clock;
  OrderingClock overflow_clock;  // Of the reads of a count so large that a write could block.
};

struct Timer final : OpenFile, IntervalTimer {
  Timer(clockid_t clock_id, int flags)
      : OpenFile(FileKind::kTimer, create_inode(0600), O_RDWR | (flags & O_NONBLOCK)),
        clock_id(clock_id) {}

  // Counts the expirations up to now, and returns the time until the next one, or 0.
  uint64_t count_expirations() {
    if (deadline_ns == kNeverNs) return 0;
    const uint64_t now_ns = read_virtual_time_ns();
    if (now_ns < deadline_ns) return deadline_ns - now_ns;
    if (expiration_count == 0) notify_waiters(EPOLLIN);
    expiration_count += take_expirations(now_ns);
    return interval_ns == 0 ? 0 : deadline_ns - now_ns;
  }

  uint64_t advance_timers() override {
    if (expiration_count == 0) count_expirations();
    return expiration_count == 0 ? deadline_ns : kNeverNs;
  }

  int64_t read_bytes(Transfer& transfer) override {
    if (transfer.get_remaining_size() < sizeof expiration_count) return -EINVAL;
    count_expirations();
    if ((expiration_count != 0 || (flags & O_NONBLOCK) != 0) && offer_delay(deadline_ns))
      count_expirations();
    if (expiration_count == 0) return -EAGAIN;
    setting_clock.acquire();
    transfer.store_bytes(&expiration_count, sizeof expiration_count);
    expiration_count = 0;
    return 0;
  }

  uint32_t get_events() override { return expiration_count != 0 ? uint32_t{EPOLLIN} : 0; }
  void acquire_events(uint32_t /*events*/) override { setting_clock.acquire(); }

  const clockid_t clock_id;
  uint64_t expiration_count = 0;
  OrderingClock setting_clock;
};

int create_event_counter(uint32_t count, int flags) {
  if ((flags & ~(EFD_CLOEXEC | EFD_NONBLOCK | EFD_SEMAPHORE)) != 0) return -EINVAL;
  return install_file(create_object<EventCounter>(count, flags), flags);
}

int create_timer(clockid_t clock_id, int flags) {
  if ((flags & ~(TFD_CLOEXEC | TFD_NONBLOCK)) != 0) return -EINVAL;
  if (clock_id == CLOCK_REALTIME_ALARM || clock_id == CLOCK_BOOTTIME_ALARM) return -EPERM;
  if (clock_id != CLOCK_REALTIME && clock_id != CLOCK_MONOTONIC && clock_id != CLOCK_BOOTTIME)
    return -EINVAL;
  return install_file(create_object<Timer>(clock_id, flags), flags);
}

int find_timer(int descriptor, Timer*& timer) {
  OpenFile* file = find_file(descriptor);
  if (file == nullptr) return -EBADF;
  if (file->kind != FileKind::kTimer) return -EINVAL;
  timer = static_cast<Timer*>(file);
  return 0;
}

int get_timer_setting(int descriptor, itimerspec* setting) {
  Timer* timer = nullptr;
  if (const int error = find_timer(descriptor, timer)) return error;
  return store_to_user(setting,
                       {to_timespec(timer->interval_ns), to_timespec(timer->count_expirations())});
}

int set_timer(int descriptor, int flags, const itimerspec* new_setting, itimerspec* old_setting) {
  itimerspec setting{};
  if (const int error = load_from_user(setting, new_setting)) return error;
  if ((flags & ~(TFD_TIMER_ABSTIME | TFD_TIMER_CANCEL_ON_SET)) != 0 || !is_valid_setting(setting)) {
    return -EINVAL;
  }
  Timer* timer = nullptr;
  if (const int error = find_timer(descriptor, timer)) return error;
  const int result = old_setting != nullptr ? get_timer_setting(descriptor, old_setting) : 0;
  timer->apply_setting(setting, timer->clock_id, (flags & TFD_TIMER_ABSTIME) != 0);
  timer->expiration_count = 0;
  timer->setting_clock.release();
  timer->notify_waiters(EPOLLIN);  // The waiters need the new deadline.
  return result;
}

constexpr ModelledCall kCounterTable[] = {
    HEDDLE_CALL(eventfd, kProcess, [](uint32_t count) { return create_event_counter(count, 0); }),
    HEDDLE_CALL(eventfd2, kProcess, create_event_counter),
    HEDDLE_CALL(timerfd_create, kProcess, create_timer),
    HEDDLE_CALL(timerfd_gettime, kDescriptor, get_timer_setting),
    HEDDLE_CALL(timerfd_settime, kDescriptor, set_timer),
};

}  // namespace

constinit const CallList kCounterCalls = kCounterTable;

void increment_event_counter(OpenFile& file) { static_cast<EventCounter&>(file).add_count(1); }

}  // namespace heddle::runtime
