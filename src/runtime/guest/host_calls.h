// How guest code makes requests.
#pragma once

#include <cerrno>
#include <ctime>
#include <optional>

#include "runtime/abi/kernel_command.h"
#include "runtime/abi/transitions.h"
#include "runtime/guest/kernel/clocks.h"
#include "runtime/guest/state.h"
#include "search/schedule/choice.h"
#include "search/schedule/restriction.h"

namespace heddle::runtime {

// Locks, semaphores, barriers and futexes keep their state in their first 32 bits.
inline constexpr uint8_t kStateSize = 4;

inline Word call_service(Service service, const volatile void* object = nullptr, Word value = 0,
                         Word operand = 0) {
  return heddle_call_host({.service = service}, to_address(object), value, operand);
}

[[noreturn]] inline void end_schedule(Service service, const char* text, Word value = 0,
                                      Word operand = 0) {
  call_service(service, text, value, operand);
  __builtin_trap();
}

// As DeviationOffers::offer. Not for faults. The host offers ChoiceKind::kShortTransfer and the
// higher kinds only at the first call of each thread and call stack.
inline std::optional<uint32_t> offer_deviation(ChoiceKind kind, uint32_t count = 1) {
  const auto reply = static_cast<uint32_t>(
      call_service(Service::kOfferDeviation, nullptr, static_cast<Word>(kind), count));
  if (reply == 0) return std::nullopt;
  return reply - 1;
}

inline void report_restriction(Restriction restriction) {
  call_service(Service::kReportRestriction, nullptr, restriction);
}

// How long an operation may block.
struct Wait {
  WaitMode mode = WaitMode::kBlock;
  uint64_t deadline_ns = 0;
};

inline constexpr Wait kNoWait{WaitMode::kTry};

// A timed wait with an invalid deadline fails with EINVAL instead of blocking.
inline bool is_valid_deadline(clockid_t clock, const timespec* deadline) {
  return (clock == CLOCK_REALTIME || clock == CLOCK_MONOTONIC) &&
         (deadline == nullptr || (deadline->tv_nsec >= 0 && deadline->tv_nsec < 1'000'000'000));
}

inline Wait make_timed_wait(clockid_t clock, const timespec* deadline) {
  if (deadline == nullptr) return {};
  heddle_check_read(deadline, sizeof *deadline);
  const uint64_t deadline_ns = to_virtual_time(clock, *deadline);
  return deadline_ns >= kNeverNs ? Wait{} : Wait{WaitMode::kTimed, deadline_ns};
}

// Makes a visible operation on `state_size` bytes at `object`.
inline int call_operation(OperationKind operation, const volatile void* object, uint8_t state_size,
                          Word value = 0, Wait wait = {}) {
  return static_cast<int>(
      heddle_call_host({.operation = operation, .size = state_size, .wait_mode = wait.mode},
                       to_address(object), value, wait.deadline_ns));
}

// Precedes an acq_rel update of `object` by uninstrumented code. Without the step, the edge would
// hide the races of the other order.
inline void order_hidden_update(const void* object) {
  call_operation(OperationKind::kFileOperation, object, 0,
                 static_cast<Word>(KernelCommand::kUpdateCount), kNoWait);
  call_service(Service::kAcquire, object);
  call_service(Service::kRelease, object);
}

// The `value` of a mutex operation.
inline int get_mutex_type(const pthread_mutex_t& mutex) {
  return mutex.__data.__kind & (kMutexTypeMask | kRobustMutexFlag);
}

// Initializing or destroying `object` races with any unordered operation on it. Returns 0.
inline int check_exclusive_use(const volatile void* object) {
  heddle_check_write(const_cast<const void*>(object), kStateSize);
  return 0;
}

// The thread changes state that no instrumentation reports, so its loop is not a spin.
inline void record_hidden_change() { heddle_check_write(&get_guest_thread().hidden_state, 1); }

// A copy that the race detector does not see.
inline void copy_unchecked(void* destination, const void* source, size_t size) {
  asm volatile("rep movsb" : "+D"(destination), "+S"(source), "+c"(size) : : "memory");
}

// Keeps the caller's frame on the stack during the preceding call, where findings need it.
[[gnu::always_inline]] inline void prevent_tail_call() { asm volatile(""); }

// Converts an error number to the convention of -1 and errno.
inline int report_through_errno(int error_number) {
  if (error_number == 0) return 0;
  errno = error_number;
  return -1;
}

}  // namespace heddle::runtime
