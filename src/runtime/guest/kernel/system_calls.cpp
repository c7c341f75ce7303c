// Every syscall instruction of the guest arrives here. The calls that the runtime models never
// reach the kernel. The host executes or refuses the others; see native/system_call_policy.h.

#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/times.h>
#include <sys/uio.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <optional>

#include "runtime/guest/heap/mappings.h"
#include "runtime/guest/host_calls.h"
#include "runtime/guest/kernel/files.h"
#include "runtime/guest/kernel/machine_identity.h"

namespace heddle::runtime {
namespace {

// Empty if the call is not one that the function models.
using CallResult = std::optional<int64_t>;

// Stands for /dev/urandom and /dev/random. No such descriptor is open.
constexpr int kRandomDescriptor = 1023;
constexpr int64_t kClockTickNs = 10'000'000;

template <typename Type>
Type* get_pointer(const SystemCall& call, int index) {
  return to_pointer<Type>(call.arguments[index]);
}

int64_t emulate_futex(const SystemCall& call) {
  const auto* word = get_pointer<uint32_t>(call, 0);
  const int command = static_cast<int>(call.arguments[1]) & FUTEX_CMD_MASK;
  const auto value = static_cast<uint32_t>(call.arguments[2]);
  const bool matches_any = static_cast<uint32_t>(call.arguments[5]) == FUTEX_BITSET_MATCH_ANY;
  if (command == FUTEX_WAKE || (command == FUTEX_WAKE_BITSET && matches_any)) {
    return call_operation(OperationKind::kFutexWake, word, 0, value);
  }
  if (command != FUTEX_WAIT && (command != FUTEX_WAIT_BITSET || !matches_any)) {
    end_schedule(Service::kRefuse, "a futex command other than wait and wake");
  }
  const auto* timeout = get_pointer<const timespec>(call, 3);
  if (!is_valid_deadline(CLOCK_MONOTONIC, timeout)) return -EINVAL;
  const bool is_real_time = (call.arguments[1] & FUTEX_CLOCK_REALTIME) != 0;
  Wait wait = wait_until(is_real_time ? CLOCK_REALTIME : CLOCK_MONOTONIC, timeout);
  if (command == FUTEX_WAIT && timeout != nullptr) {
    const timespec deadline = get_time_after(*timeout);
    wait = wait_until(CLOCK_MONOTONIC, &deadline);
  }
  const int error = call_operation(OperationKind::kFutexWait, word, kStateSize, value);
  return -(error != 0 ? error : call_operation(OperationKind::kFutexResume, word, 0, 0, wait));
}

CallResult emulate_scheduling_call(const SystemCall& call) {
  const auto first = static_cast<int>(call.arguments[0]);
  switch (call.number) {
    case SYS_futex:
      return emulate_futex(call);
    case SYS_sched_yield:
      return sched_yield();
    case SYS_exit_group:
      return call_operation(OperationKind::kProcessExit, nullptr, 0, first & 0xff);
    case SYS_nanosleep:
      return -clock_nanosleep(CLOCK_MONOTONIC, 0, get_pointer<timespec>(call, 0), nullptr);
    case SYS_clock_nanosleep:
      return -clock_nanosleep(first, static_cast<int>(call.arguments[1]),
                              get_pointer<timespec>(call, 2), nullptr);
    case SYS_pselect6:  // With no descriptors, it is a sleep.
      if (first != 0 || call.arguments[4] == 0) return std::nullopt;
      return -clock_nanosleep(CLOCK_MONOTONIC, 0, get_pointer<timespec>(call, 4), nullptr);
    case SYS_poll: {
      const auto timeout_ms = static_cast<int>(call.arguments[2]);
      if (call.arguments[1] != 0 || timeout_ms < 0) return std::nullopt;
      const timespec duration{timeout_ms / 1000, timeout_ms % 1000 * 1'000'000L};
      return -clock_nanosleep(CLOCK_MONOTONIC, 0, &duration, nullptr);
    }
    case SYS_clock_gettime:
      return clock_gettime(first, get_pointer<timespec>(call, 1));
    case SYS_gettimeofday:
      return gettimeofday(get_pointer<timeval>(call, 0), nullptr);
    case SYS_time:
      return time(get_pointer<time_t>(call, 0));
    case SYS_sched_getparam:
      *get_pointer<sched_param>(call, 1) = {};
      return 0;
    case SYS_getpriority:
      return PRIO_MAX;  // The kernel's encoding of the nice value 0.
    case SYS_sched_getscheduler:
    case SYS_sched_setscheduler:
    case SYS_sched_setparam:
    case SYS_sched_setaffinity:
    case SYS_setpriority:
      return 0;
    default:
      return std::nullopt;
  }
}

CallResult emulate_thread_name_call(const SystemCall& call) {
  auto& name = get_guest_thread().name;
  char* text = get_pointer<char>(call, 1);
  switch (static_cast<int>(call.arguments[0])) {
    case PR_SET_NAME:
      name = {};
      copy_unchecked(name.data(), text, strnlen(text, name.size() - 1));
      return 0;
    case PR_GET_NAME:
      copy_unchecked(text, name.data(), name.size());
      return 0;
    default:
      return std::nullopt;
  }
}

CallResult emulate_identity_call(const SystemCall& call) {
  switch (call.number) {
    case SYS_getpid:
      return kVirtualProcessId;
    case SYS_getppid:
      return 1;
    case SYS_gettid:
      return kVirtualProcessId + current_thread_id;
    case SYS_getrandom:
      fill_random_bytes(get_pointer<uint8_t>(call, 0), call.arguments[1]);
      return call.arguments[1];
    case SYS_sched_getaffinity:
      *get_pointer<uint64_t>(call, 2) = (1U << kVirtualCpuCount) - 1;
      return sizeof(uint64_t);
    case SYS_uname:
      *get_pointer<utsname>(call, 0) = {"Linux", "heddle", "6.1.0", "1", "x86_64"};
      return 0;
    case SYS_getcpu:
      return getcpu(get_pointer<unsigned>(call, 0), get_pointer<unsigned>(call, 1));
    case SYS_get_mempolicy:  // As in a kernel without NUMA.
      return -ENOSYS;
    case SYS_prctl:
      return emulate_thread_name_call(call);
    case SYS_times:
      if (auto* usage = get_pointer<tms>(call, 0)) *usage = {};
      return static_cast<int64_t>(call_service(Service::kReadClock)) / kClockTickNs;
    case SYS_getrusage:
      *get_pointer<rusage>(call, 1) = {};
      return 0;
    default:
      return std::nullopt;
  }
}

int64_t send_signal(uint64_t signal) {
  if (signal == 0) return 0;
  if (signal == SIGABRT || signal == SIGSEGV || signal == SIGTRAP || signal == SIGFPE) {
    end_schedule(Service::kCrash, nullptr, signal);
  }
  end_schedule(Service::kRefuse, "sending a signal (kill, raise or pthread_kill)");
}

void exchange_signal_action(uint64_t signal, const SignalAction* action, SignalAction* old_action) {
  const SignalAction previous = guest_process.signal_actions[signal];
  if (action != nullptr) guest_process.signal_actions[signal] = *action;
  if (old_action != nullptr) *old_action = previous;
}

void exchange_signal_mask(int mode, const uint64_t* mask, uint64_t* old_mask) {
  uint64_t& blocked = get_guest_thread().blocked_signals;
  const uint64_t previous = blocked;
  if (mask != nullptr && mode == SIG_BLOCK) blocked |= *mask;
  if (mask != nullptr && mode == SIG_UNBLOCK) blocked &= ~*mask;
  if (mask != nullptr && mode == SIG_SETMASK) blocked = *mask;
  if (old_mask != nullptr) *old_mask = previous;
}

// Handlers and masks may be set, since nothing follows from that until a signal is sent.
CallResult emulate_signal_call(const SystemCall& call) {
  switch (call.number) {
    case SYS_rt_sigaction:
      exchange_signal_action(call.arguments[0] % 64, get_pointer<SignalAction>(call, 1),
                             get_pointer<SignalAction>(call, 2));
      return 0;
    case SYS_rt_sigprocmask:
      exchange_signal_mask(static_cast<int>(call.arguments[0]), get_pointer<uint64_t>(call, 1),
                           get_pointer<uint64_t>(call, 2));
      return 0;
    case SYS_sigaltstack:
      if (auto* old_stack = get_pointer<stack_t>(call, 1)) *old_stack = {.ss_flags = SS_DISABLE};
      return 0;
    case SYS_kill:
    case SYS_tkill:
      return send_signal(call.arguments[1]);
    case SYS_tgkill:
      return send_signal(call.arguments[2]);
    default:
      return std::nullopt;
  }
}

// Standard output and standard error behave as pipes to the host until the program replaces them.
CallResult emulate_output_call(const SystemCall& call) {
  const bool is_duplication = call.number == SYS_dup2 || call.number == SYS_dup3;
  const auto descriptor = static_cast<int>(call.arguments[is_duplication ? 1 : 0]);
  if ((descriptor != STDOUT_FILENO && descriptor != STDERR_FILENO) ||
      !guest_configuration.is_sandboxed || guest_process.is_stream_redirected[descriptor]) {
    return std::nullopt;
  }
  switch (call.number) {
    case SYS_write:
      heddle_write_output(get_pointer<void>(call, 1), call.arguments[2]);
      guest_process.google_test_failure.observe_output(
          {get_pointer<char>(call, 1), call.arguments[2]});
      return call.arguments[2];
    case SYS_writev: {
      uint64_t size = 0;
      for (uint64_t index = 0; index < call.arguments[2]; ++index) {
        const iovec& part = get_pointer<iovec>(call, 1)[index];
        heddle_write_output(part.iov_base, part.iov_len);
        size += part.iov_len;
      }
      return size;
    }
    case SYS_fstat:
    case SYS_newfstatat:
      *get_pointer<struct stat>(call, call.number == SYS_fstat ? 1 : 2) = {.st_mode = S_IFIFO,
                                                                           .st_blksize = kPageSize};
      return 0;
    case SYS_ioctl:
      return -ENOTTY;
    case SYS_lseek:
      return -ESPIPE;
    case SYS_close:
    case SYS_dup2:
    case SYS_dup3:
      guest_process.is_stream_redirected[descriptor] = true;
      [[fallthrough]];
    default:
      return std::nullopt;
  }
}

CallResult emulate_random_device_call(const SystemCall& call) {
  if (call.number == SYS_openat && call.arguments[1] != 0) {
    for (const char* path : {"/dev/urandom", "/dev/random"}) {
      if (std::strcmp(get_pointer<char>(call, 1), path) == 0) return kRandomDescriptor;
    }
  }
  if (static_cast<int>(call.arguments[0]) != kRandomDescriptor) return std::nullopt;
  if (call.number == SYS_close) return 0;
  if (call.number != SYS_read) return std::nullopt;
  fill_random_bytes(get_pointer<uint8_t>(call, 1), call.arguments[2]);
  return call.arguments[2];
}

}  // namespace

extern "C" int64_t heddle_emulate_system_call(const SystemCall* call) {
  for (auto emulate_call :
       {emulate_scheduling_call, emulate_identity_call, emulate_machine_query, emulate_signal_call,
        emulate_output_call, emulate_random_device_call, emulate_mapping_call}) {
    if (const CallResult result = emulate_call(*call)) return *result;
  }
  return forward_system_call(*call);
}

}  // namespace heddle::runtime
