#include "runtime/guest/kernel/signal_timers.h"

#include <sys/time.h>

#include <climits>

#include "runtime/guest/kernel/core/call_table.h"
#include "runtime/guest/kernel/core/held_pointers.h"
#include "runtime/guest/kernel/core/interval_timer.h"
#include "runtime/guest/kernel/core/user_memory.h"
#include "runtime/guest/kernel/signals.h"
#include "runtime/guest/libc/libc_wrapper.h"
#include "runtime/guest/sync/threads.h"

namespace heddle::runtime {
namespace {

constexpr int kRealTimerId = -1;  // Of alarm and ITIMER_REAL.
// Replaces SIGEV_THREAD, for which glibc would create threads without pthread_create.
constexpr int kNotifyInNewThread = 0x4000;

struct SignalTimer : IntervalTimer {
  bool has_pending_signal() const { return is_signal_pending(pending_set, signal); }

  ProcessId process = get_current_process();
  int id = kRealTimerId;
  clockid_t clock_id = CLOCK_MONOTONIC;
  int signal = SIGALRM;  // 0 for SIGEV_NONE.
  std::optional<ThreadId> receiver;
  sigval value{};
  HeldPointer held_value{};                   // Until the timer is deleted.
  void (*notify_function)(sigval) = nullptr;  // If set, it runs in place of the signal.
  const uint64_t* pending_set = nullptr;      // From send_timer_signal, until the signal is taken.
  uint64_t pending_overrun_count = 0;
  int overrun_count = 0;  // Of the last signal that was taken.
  OrderingClock setting_clock;
  SignalTimer* next = nullptr;
};

struct alignas(kPageSize) SignalTimers {
  SignalTimer* first;

  bool has_thread;
  ThreadId thread;  // 0 until the step that creates it.
};

constinit SignalTimers signal_timers{};

SignalTimer* find_signal_timer(int id) {
  SignalTimer* timer = signal_timers.first;
  while (timer != nullptr && (timer->id != id || timer->process != get_current_process()))
    timer = timer->next;
  return timer;
}

SignalTimer* find_posix_timer(int id) { return id < 0 ? nullptr : find_signal_timer(id); }

SignalTimer& add_signal_timer(const SignalTimer& initial) {
  SignalTimer* timer = create_object<SignalTimer>(initial);
  timer->next = std::exchange(signal_timers.first, timer);
  return *timer;
}

// The thread inherits the mask of the timer thread, which blocks all signals, as in glibc.
void start_notification_thread(SignalTimer& timer) {
  struct Notification {
    const SignalTimer* timer;
    HeldPointer held_value{};  // The timer may be deleted before the function returns.
  };
  const auto run_function = [](void* argument) -> void* {
    auto& notification = *static_cast<Notification*>(argument);
    notification.timer->notify_function(notification.timer->value);
    notification.held_value.release();
    return nullptr;
  };
  Notification* notification = create_object<Notification>(&timer);
  notification->held_value.hold(to_address(timer.value.sival_ptr));
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setdetachstate(&attributes, PTHREAD_CREATE_DETACHED);
  pthread_t handle{};
  pthread_create(&handle, &attributes, run_function, notification);
}

void expire_timer(SignalTimer& timer, uint64_t now_ns) {
  const uint64_t count = timer.take_expirations(now_ns);
  if (count == 0) return;
  if (timer.has_pending_signal()) {
    timer.pending_overrun_count += count;
    return;
  }
  timer.pending_overrun_count = count - 1;
  timer.setting_clock.acquire();
  if (timer.notify_function != nullptr) return start_notification_thread(timer);
  timer.pending_set = send_timer_signal(timer.process, timer.signal, timer.receiver);
}

void* run_timer_thread(void* /*argument*/) {
  while (true) {
    uint64_t deadline_ns = kNeverNs;
    for (const SignalTimer* timer = signal_timers.first; timer != nullptr; timer = timer->next) {
      if (timer->signal != 0) deadline_ns = std::min(deadline_ns, timer->deadline_ns);
    }
    if (wait_for_wakeup(deadline_ns) != -ETIMEDOUT) continue;
    const uint64_t now_ns = std::max(deadline_ns, read_virtual_time_ns());
    for (SignalTimer* timer = signal_timers.first; timer != nullptr; timer = timer->next) {
      if (timer->signal != 0) expire_timer(*timer, now_ns);
    }
  }
}

itimerspec get_timer_setting(IntervalTimer timer) {
  uint64_t remaining_ns = 0;
  if (timer.deadline_ns != kNeverNs) {
    const uint64_t now_ns = read_virtual_time_ns();
    timer.take_expirations(now_ns);
    if (timer.deadline_ns != kNeverNs) remaining_ns = timer.deadline_ns - now_ns;
  }
  return {to_timespec(timer.interval_ns), to_timespec(remaining_ns)};
}

// Returns the previous setting. It may make a step.
itimerspec exchange_setting(SignalTimer& timer, const itimerspec& setting, bool is_absolute) {
  const itimerspec previous = get_timer_setting(timer);
  timer.apply_setting(setting, timer.clock_id, is_absolute);
  timer.setting_clock.release();
  if (signal_timers.thread != 0) {
    wake_thread(signal_timers.thread);
  } else if (timer.signal != 0 && timer.deadline_ns != kNeverNs &&
             !std::exchange(signal_timers.has_thread, true)) {
    signal_timers.thread =
        create_kernel_thread(ThreadRole::kKernelTimer, run_timer_thread, nullptr);
  }
  return previous;
}

SignalTimer& get_real_timer() {
  SignalTimer* timer = find_signal_timer(kRealTimerId);
  return timer != nullptr ? *timer : add_signal_timer({});
}

int64_t set_alarm(uint32_t seconds) {
  const timespec remaining =
      exchange_setting(get_real_timer(), {.it_value = {seconds, 0}}, false).it_value;
  const bool is_rounded_up =
      remaining.tv_nsec >= (remaining.tv_sec == 0 ? 1 : kNanosecondsPerSecond / 2);
  return remaining.tv_sec + (is_rounded_up ? 1 : 0);
}

itimerval to_itimerval(const itimerspec& setting) {
  return {{setting.it_interval.tv_sec, setting.it_interval.tv_nsec / 1000},
          {setting.it_value.tv_sec, setting.it_value.tv_nsec / 1000}};
}

// An invalid value stays invalid.
timespec convert_timeval(const timeval& time) {
  return {time.tv_sec, std::clamp<int64_t>(time.tv_usec, -1, 1'000'000) * 1000};
}

int get_interval_timer(uint32_t kind, itimerval* result) {
  if (kind > ITIMER_PROF) return -EINVAL;
  return store_to_user(result, kind == ITIMER_REAL
                                   ? to_itimerval(get_timer_setting(get_real_timer()))
                                   : itimerval{});
}

int set_interval_timer(uint32_t kind, const itimerval* pointer, itimerval* old_value) {
  itimerval value{};
  if (pointer != nullptr && load_from_user(value, pointer) != 0) return -EFAULT;
  itimerspec setting{convert_timeval(value.it_interval), convert_timeval(value.it_value)};
  if (kind > ITIMER_PROF || !is_valid_setting(setting)) return -EINVAL;
  if (to_nanoseconds(setting.it_value) == 0) {
    setting = {};
  } else if (kind != ITIMER_REAL) {
    refuse_feature("setitimer on a CPU clock");
  }
  const itimerspec previous =
      kind == ITIMER_REAL ? exchange_setting(get_real_timer(), setting, false) : itimerspec{};
  return old_value != nullptr ? store_to_user(old_value, to_itimerval(previous)) : 0;
}

// Returns false if `event` is invalid.
bool apply_event(SignalTimer& timer, const sigevent& event) {
  timer.value = event.sigev_value;
  timer.signal = event.sigev_notify == SIGEV_NONE ? 0 : event.sigev_signo;
  if (event.sigev_notify == SIGEV_NONE) return true;
  if (event.sigev_notify == kNotifyInNewThread) {
    if (get_current_process() != 0)
      refuse_feature("timer_create with SIGEV_THREAD in a forked child");
    timer.notify_function = event.sigev_notify_function;
    timer.signal = SIGALRM;
  } else if (event.sigev_notify == SIGEV_THREAD_ID) {
    const ThreadId thread = event._sigev_un._tid - kVirtualProcessId;
    if (thread >= kMaxThreadCount || find_process_thread(get_current_process(), thread) != thread)
      return false;
    timer.receiver = thread;
  } else if (event.sigev_notify != SIGEV_SIGNAL && event.sigev_notify != SIGEV_THREAD) {
    return false;
  }
  return timer.signal > 0 && timer.signal < NSIG;
}

int create_posix_timer(clockid_t clock_id, const sigevent* pointer, int* id) {
  if (!is_valid_clock(clock_id)) return -EINVAL;
  if (is_cpu_clock(clock_id)) refuse_feature("timer_create on a CPU clock");
  if (clock_id == CLOCK_REALTIME_ALARM || clock_id == CLOCK_BOOTTIME_ALARM) return -EPERM;
  if (clock_id == CLOCK_MONOTONIC_RAW || clock_id == CLOCK_REALTIME_COARSE ||
      clock_id == CLOCK_MONOTONIC_COARSE) {
    return -EOPNOTSUPP;
  }
  SignalTimer timer;
  timer.value.sival_int = timer.id = get_kernel_process().next_timer_id;
  timer.clock_id = clock_id;
  if (pointer != nullptr) {
    sigevent event{};
    if (const int error = load_from_user(event, pointer)) return error;
    if (!apply_event(timer, event)) return -EINVAL;
  }
  if (const int error = store_to_user(id, timer.id)) return error;
  ++get_kernel_process().next_timer_id;
  add_signal_timer(timer).held_value.hold(to_address(timer.value.sival_ptr));
  return 0;
}

int set_posix_timer(int id, int flags, const itimerspec* pointer, itimerspec* old_setting) {
  if (pointer == nullptr) return -EINVAL;
  itimerspec setting{};
  if (const int error = load_from_user(setting, pointer)) return error;
  SignalTimer* timer = find_posix_timer(id);
  if (timer == nullptr || !is_valid_setting(setting)) return -EINVAL;
  if (to_nanoseconds(setting.it_value) == 0) setting = {};
  timer->overrun_count = 0;
  const itimerspec previous = exchange_setting(*timer, setting, (flags & TIMER_ABSTIME) != 0);
  return old_setting != nullptr ? store_to_user(old_setting, previous) : 0;
}

int get_posix_timer(int id, itimerspec* setting) {
  const SignalTimer* timer = find_posix_timer(id);
  return timer == nullptr ? -EINVAL : store_to_user(setting, get_timer_setting(*timer));
}

int get_overrun_count(int id) {
  const SignalTimer* timer = find_posix_timer(id);
  return timer == nullptr ? -EINVAL : timer->overrun_count;
}

// A pending signal still needs its timer, so the timer only loses its ID.
int delete_posix_timer(int id) {
  SignalTimer* timer = find_posix_timer(id);
  if (timer == nullptr) return -EINVAL;
  exchange_setting(*timer, {}, false);
  timer->id = INT_MIN;
  timer->held_value.release();
  if (!timer->has_pending_signal()) remove_node(signal_timers.first, timer, &SignalTimer::next);
  return 0;
}

constexpr ModelledCall kTimerTable[] = {
    HEDDLE_CALL(alarm, kProcess, set_alarm),
    HEDDLE_CALL(getitimer, kProcess, get_interval_timer),
    HEDDLE_CALL(setitimer, kProcess, set_interval_timer),
    HEDDLE_CALL(timer_create, kProcess, create_posix_timer),
    HEDDLE_CALL(timer_settime, kProcess, set_posix_timer),
    HEDDLE_CALL(timer_gettime, kProcess, get_posix_timer),
    HEDDLE_CALL(timer_getoverrun, kProcess, get_overrun_count),
    HEDDLE_CALL(timer_delete, kProcess, delete_posix_timer),
};

}  // namespace

constinit const CallList kTimerCalls = kTimerTable;

HEDDLE_WRAPPER(int, timer_create, clockid_t clock_id, sigevent* event, timer_t* timer) {
  sigevent copy{};
  if (event != nullptr && check_array_read(event)->sigev_notify == SIGEV_THREAD) {
    copy = *event;
    copy.sigev_notify = kNotifyInNewThread;
    event = &copy;
  }
  return HEDDLE_LIBC(timer_create)(clock_id, event, check_array_write(timer));
}

void delete_timers(ProcessId process, bool keeps_alarm) {
  for (SignalTimer* timer = signal_timers.first; timer != nullptr; timer = timer->next) {
    if (timer->process != process || (keeps_alarm && timer->id == kRealTimerId)) continue;
    remove_node(signal_timers.first, timer, &SignalTimer::next);
    if (timer->deadline_ns != kNeverNs && signal_timers.thread != 0)
      wake_thread(signal_timers.thread);
  }
}

bool take_timer_signal(const uint64_t* pending_set, siginfo_t& information) {
  bool is_taken = false;
  for (SignalTimer* timer = signal_timers.first; timer != nullptr; timer = timer->next) {
    if (timer->pending_set != pending_set || timer->signal != information.si_signo) continue;
    if (std::exchange(is_taken, true)) return true;
    timer->pending_set = nullptr;
    information.si_pid = 0;
    information.si_uid = 0;
    information.si_code = timer->id == kRealTimerId ? SI_KERNEL : SI_TIMER;
    if (timer->id == kRealTimerId) continue;
    timer->overrun_count =
        static_cast<int>(std::min<uint64_t>(timer->pending_overrun_count, INT_MAX));
    information.si_timerid = timer->id;
    information.si_overrun = timer->overrun_count;
    information.si_value = timer->value;
  }
  return false;
}

}  // namespace heddle::runtime
