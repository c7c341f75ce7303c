// Every syscall instruction of the guest arrives here. The calls that the runtime models never
// reach the kernel. The host executes or refuses the others; see native/system_call_policy.h.

#include <linux/futex.h>
#include <linux/membarrier.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/utsname.h>
#include <unistd.h>
#include <csignal>

#include <algorithm>
#include <cstring>
#include <optional>

#include "runtime/abi/x87_state.h"
#include "runtime/guest/heap/mappings.h"
#include "runtime/guest/host_calls.h"
#include "runtime/guest/kernel/core/call_table.h"
#include "runtime/guest/kernel/core/kernel_process.h"
#include "runtime/guest/kernel/core/scheduling.h"
#include "runtime/guest/kernel/faults/crash_points.h"
#include "runtime/guest/kernel/machine_identity.h"
#include "runtime/guest/kernel/modelled_calls.h"
#include "runtime/guest/kernel/processes/processes.h"
#include "runtime/guest/sync/stack_limit.h"

namespace heddle::runtime {
namespace {

// Empty if the call is not one that the function models.
using CallResult = std::optional<int64_t>;

template <typename Type>
Type* get_pointer(const SystemCall& call, int index) {
  return to_pointer<Type>(call.arguments[index]);
}

int64_t emulate_futex(const SystemCall& call) {
  const auto* word = get_pointer<uint32_t>(call, 0);
  const int command = static_cast<int>(call.arguments[1]) & FUTEX_CMD_MASK;
  const auto value = static_cast<uint32_t>(call.arguments[2]);
  const bool matches_any = static_cast<uint32_t>(call.arguments[5]) == FUTEX_BITSET_MATCH_ANY;
  const auto call_futex = [&](OperationKind operation, uint8_t size, uint32_t argument) {
    const Word is_shared = (call.arguments[1] & FUTEX_PRIVATE_FLAG) == 0 ? 1 : 0;
    return static_cast<int>(heddle_call_host({.operation = operation, .size = size},
                                             to_address(word), argument, is_shared));
  };
  if (command == FUTEX_WAKE || (command == FUTEX_WAKE_BITSET && matches_any)) {
    // Linux compares the signed count only after it has woken a waiter.
    return call_futex(OperationKind::kFutexWake, 0, std::max(static_cast<int>(value), 1));
  }
  if (command != FUTEX_WAIT && (command != FUTEX_WAIT_BITSET || !matches_any)) {
    end_schedule(Service::kRefuse, "a futex command other than wait and wake");
  }
  const auto* timeout = get_pointer<const timespec>(call, 3);
  if (!is_valid_deadline(CLOCK_MONOTONIC, timeout)) return -EINVAL;
  const bool is_real_time = (call.arguments[1] & FUTEX_CLOCK_REALTIME) != 0;
  Wait wait = make_timed_wait(is_real_time ? CLOCK_REALTIME : CLOCK_MONOTONIC, timeout);
  if (command == FUTEX_WAIT && timeout != nullptr) {
    const timespec deadline = get_time_after(*timeout);
    wait = make_timed_wait(CLOCK_MONOTONIC, &deadline);
  }
  const int error = call_futex(OperationKind::kFutexWait, kStateSize, value);
  return -(error != 0 ? error : call_operation(OperationKind::kFutexResume, word, 0, 0, wait));
}

int64_t emulate_memory_barrier(uint32_t command, uint32_t flags) {
  constexpr uint32_t kPrivateCommands =
      MEMBARRIER_CMD_PRIVATE_EXPEDITED | MEMBARRIER_CMD_PRIVATE_EXPEDITED_SYNC_CORE;
  constexpr uint32_t kExpeditedCommands = kPrivateCommands | MEMBARRIER_CMD_GLOBAL_EXPEDITED;
  // The command that registers for an expedited barrier has the next higher bit.
  constexpr uint32_t kRegistrations = kExpeditedCommands << 1;
  constexpr uint32_t kCommands = MEMBARRIER_CMD_GLOBAL | kExpeditedCommands | kRegistrations;
  uint32_t& registered_commands = get_kernel_process().membarrier_commands;
  if (flags != 0) return -EINVAL;
  if (command == MEMBARRIER_CMD_QUERY) return kCommands;
  if (!std::has_single_bit(command) || (command & kCommands) == 0) return -EINVAL;
  begin_step(nullptr);
  if ((command & kRegistrations) != 0) {
    registered_commands |= command >> 1;
    return 0;
  }
  if ((command & kPrivateCommands & ~registered_commands) != 0) return -EPERM;
  call_service(Service::kProcessFence);
  return 0;
}

CallResult emulate_clone(const SystemCall& call) {
  constexpr uint64_t kIdFlags = CLONE_PARENT_SETTID | CLONE_CHILD_SETTID | CLONE_CHILD_CLEARTID;
  const uint64_t flags = call.arguments[0];
  if ((flags & ~kIdFlags) != SIGCHLD || call.arguments[1] != 0) return std::nullopt;
  return fork_process((flags & CLONE_PARENT_SETTID) != 0 ? get_pointer<int>(call, 2) : nullptr,
                      (flags & CLONE_CHILD_SETTID) != 0 ? get_pointer<int>(call, 3) : nullptr);
}

CallResult emulate_scheduling_call(const SystemCall& call) {
  const auto first = static_cast<int>(call.arguments[0]);
  switch (call.number) {
    case SYS_futex:
      return emulate_futex(call);
    case SYS_membarrier:
      return emulate_memory_barrier(first, call.arguments[1]);
    case SYS_sched_yield:
      return sched_yield();
    case SYS_fork:
      return fork_process(nullptr, nullptr);
    case SYS_clone:
      return emulate_clone(call);
    case SYS_set_robust_list:  // glibc calls it in a child. The host knows the owners of mutexes.
      return 0;
    case SYS_exit_group:
      if ((first & 0xff) == 0) check_unjoined_stack_guards();
      if (get_current_process() != 0) exit_child(first & 0xff);
      if (has_crash_faults()) offer_crash_at_exit(first & 0xff);
      return heddle_call_host({.operation = OperationKind::kProcessExit}, 0, first & 0xff,
                              get_guest_thread().exit_flags);
    case SYS_nanosleep:
      return -clock_nanosleep(CLOCK_MONOTONIC, 0, get_pointer<timespec>(call, 0),
                              get_pointer<timespec>(call, 1));
    case SYS_clock_nanosleep:
      return -clock_nanosleep(first, static_cast<int>(call.arguments[1]),
                              get_pointer<timespec>(call, 2), get_pointer<timespec>(call, 3));
    case SYS_clock_gettime:
      return is_valid_clock(first) ? clock_gettime(first, get_pointer<timespec>(call, 1)) : -EINVAL;
    case SYS_gettimeofday:
      return gettimeofday(get_pointer<timeval>(call, 0), nullptr);
    case SYS_time:
      return time(get_pointer<time_t>(call, 0));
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
      return to_kernel_id(get_current_process());
    case SYS_gettid:
      return to_kernel_id(current_thread_id);
    case SYS_getrandom:
      fill_random_bytes(get_pointer<uint8_t>(call, 0), call.arguments[1]);
      return call.arguments[1];
    case SYS_uname:
      *get_pointer<utsname>(call, 0) = {"Linux", "heddle", "6.1.0", "1", "x86_64"};
      return 0;
    case SYS_getcpu:
      return getcpu(get_pointer<unsigned>(call, 0), get_pointer<unsigned>(call, 1));
    case SYS_get_mempolicy:  // As in a kernel without NUMA.
      return -ENOSYS;
    case SYS_prctl:
      return emulate_thread_name_call(call);
    default:
      return std::nullopt;
  }
}

}  // namespace

extern "C" int64_t heddle_emulate_system_call(const SystemCall* call) {
  if (const int64_t result = run_modelled_call(*call, false); result != kNotModelled) return result;
  for (auto emulate_call : {emulate_scheduling_call, emulate_identity_call, emulate_machine_query,
                            emulate_mapping_call}) {
    if (const CallResult result = emulate_call(*call)) return *result;
  }
  return static_cast<int64_t>(call_service(Service::kSystemCall, call));
}

// For a syscall instruction outside libc.
extern "C" int64_t heddle_emulate_inline_system_call(const SystemCall* call) {
  int64_t result = 0;
  call_preserving_x87_state([&] { result = heddle_emulate_system_call(call); });
  return result;
}

}  // namespace heddle::runtime
