#include "runtime/guest/kernel/clocks.h"

#include <pthread.h>
#include <sched.h>
#include <sys/time.h>

#include <algorithm>

#include "runtime/abi/x87_state.h"
#include "runtime/guest/kernel/core/kernel_thread.h"
#include "runtime/guest/kernel/core/scheduling.h"
#include "runtime/guest/kernel/faults/crash_image.h"
#include "runtime/guest/libc/libc_wrapper.h"
#include "runtime/guest/sync/cancellation.h"

namespace heddle::runtime {
namespace {

constexpr int64_t kSecondNs = 1'000'000'000;

// A negative ID, from pthread_getcpuclockid or clock_getcpuclockid, has the complement of a thread
// or process ID above kCpuClockTypeBits bits; see the kernel's posix-timers.h.
constexpr int kCpuClockTypeBits = 3;
constexpr int kThreadCpuClockFlag = 4;

// Returns kMaxThreadCount for a clock of the process.
ThreadId get_cpu_clock_thread(clockid_t clock) {
  if (clock == CLOCK_THREAD_CPUTIME_ID) return current_thread_id;
  if (clock >= 0 || (clock & kThreadCpuClockFlag) == 0) return kMaxThreadCount;
  const int kernel_id = ~(clock >> kCpuClockTypeBits);
  if (kernel_id == 0) return current_thread_id;
  // The descriptor of main has its real ID.
  clockid_t main_clock = 0;
  pthread_getcpuclockid(guest_configuration.main_thread, &main_clock);
  return clock == main_clock && !guest_process.has_forked ? 0 : kernel_id - kVirtualProcessId;
}

int64_t get_start_time_ns(clockid_t clock) {
  if (is_cpu_clock(clock)) return 0;
  // No clock runs backward across a crash.
  const int64_t downtime_ns = get_start_day() * kDayNs;
  switch (clock) {
    case CLOCK_REALTIME:
    case CLOCK_REALTIME_COARSE:
    case CLOCK_TAI:
      return kStartUnixSeconds * kSecondNs + downtime_ns;
    default:
      return 100'000 * kSecondNs + downtime_ns;
  }
}

uint64_t get_nanoseconds_since(int64_t start_ns, timespec time) {
  const __int128 time_ns = static_cast<__int128>(time.tv_sec) * kSecondNs + time.tv_nsec;
  return std::clamp<__int128>(time_ns - start_ns, 0, kNeverNs);
}

timespec to_clock_time(clockid_t clock, Word elapsed_ns) {
  const auto time_ns = static_cast<int64_t>(elapsed_ns) + get_start_time_ns(clock);
  return {time_ns / kSecondNs, time_ns % kSecondNs};
}

timespec read_clock(clockid_t clock) {
  if (is_cpu_clock(clock)) {
    return to_clock_time(
        clock, call_service(Service::kReadCpuClock, nullptr, get_cpu_clock_thread(clock)));
  }
  while (true) {
    const Word reply =
        call_service(Service::kReadClock, nullptr, static_cast<Word>(ReadingSource::kProgram));
    if (reply != kNeedsStepReply) return to_clock_time(clock, reply);
    call_operation(OperationKind::kFileOperation, nullptr, 0, kNeedsStepReply, kNoWait);
  }
}

}  // namespace

bool is_valid_clock(clockid_t clock) { return clock <= CLOCK_BOOTTIME_ALARM || clock == CLOCK_TAI; }

uint64_t to_virtual_time(clockid_t clock, timespec time) {
  return get_nanoseconds_since(get_start_time_ns(clock), time);
}

timespec get_time_after(const timespec& duration) {
  return to_clock_time(CLOCK_MONOTONIC,
                       call_service(Service::kReadClock) + get_nanoseconds_since(0, duration));
}

// For abi/timestamp_counter.S. `cpu_number` may be null.
extern "C" uint64_t heddle_emulate_timestamp_counter(uint64_t* cpu_number) {
  constexpr uint64_t kInitialTickCount = uint64_t{1} << 48;
  constexpr uint64_t kTicksPerNs = 3;
  if (cpu_number != nullptr) *cpu_number = current_thread_id % get_cpu_count();
  uint64_t time_ns = 0;
  call_preserving_x87_state([&] {
    time_ns = call_service(Service::kReadClock, nullptr,
                           static_cast<Word>(ReadingSource::kTimestampCounter));
  });
  return kInitialTickCount + kTicksPerNs * time_ns;
}

HEDDLE_EXPORT int clock_gettime(clockid_t clock, timespec* time) noexcept {
  if (!is_valid_clock(clock)) return report_through_errno(EINVAL);
  *check_array_write(time) = read_clock(clock);
  return 0;
}

HEDDLE_EXPORT int timespec_get(timespec* time, int base) noexcept {
  if (base != TIME_UTC) return 0;
  *check_array_write(time) = read_clock(CLOCK_REALTIME);
  return base;
}

HEDDLE_EXPORT int gettimeofday(timeval* time, void* /*time_zone*/) noexcept {
  const timespec now = read_clock(CLOCK_REALTIME);
  *check_array_write(time) = {now.tv_sec, now.tv_nsec / 1000};
  return 0;
}

HEDDLE_EXPORT time_t time(time_t* result) noexcept {
  const time_t seconds = read_clock(CLOCK_REALTIME).tv_sec;
  if (result != nullptr) *check_array_write(result) = seconds;
  return seconds;
}

HEDDLE_EXPORT int clock_nanosleep(clockid_t clock, int flags, const timespec* time,
                                  timespec* remaining) {
  check_array_read(time);
  if (time->tv_sec < 0 || time->tv_nsec < 0 || time->tv_nsec >= kSecondNs) return EINVAL;
  if (!is_valid_clock(clock) || clock == CLOCK_THREAD_CPUTIME_ID) return EINVAL;
  if (is_cpu_clock(clock)) refuse_feature("clock_nanosleep on a CPU clock");
  // The operation sleeps for `value` nanoseconds, and at least until the deadline.
  const bool is_absolute = (flags & TIMER_ABSTIME) != 0;
  const uint64_t duration_ns = is_absolute ? 0 : get_nanoseconds_since(0, *time);
  const uint64_t deadline_ns = is_absolute ? to_virtual_time(clock, *time) : 0;
  const Wait wait =
      duration_ns + deadline_ns >= kNeverNs ? Wait{} : Wait{WaitMode::kTimed, deadline_ns};
  const int error =
      call_cancellable_operation(OperationKind::kSleep, nullptr, 0, duration_ns, wait);
  if (error == EINTR && remaining != nullptr && !is_absolute) {
    *check_array_write(remaining) = to_timespec(get_kernel_thread().remaining_sleep_ns);
  }
  return exit_if_cancelled(error);
}

HEDDLE_EXPORT int sched_yield() noexcept {
  return call_operation(OperationKind::kYield, nullptr, 0);
}

}  // namespace heddle::runtime
