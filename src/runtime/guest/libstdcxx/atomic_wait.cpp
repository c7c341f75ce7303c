// From GCC 16, libstdc++.so loads the values for atomic::wait, latches, barriers and semaphores.
// These replacements leave each load to the instrumented caller.

#include "runtime/guest/libc/libc_wrapper.h"
#include "runtime/guest/process_variables.h"

namespace heddle::runtime {

uint32_t load_version(const void* version, int order) asm("__tsan_atomic32_load");
uint32_t add_to_version(const void* version, uint32_t value,
                        int order) asm("__tsan_atomic32_fetch_add");

// The layouts of __wait_args_base and __wait_result_type, which <bits/atomic_wait.h> fixes.
struct WaitArguments {
  uint32_t flags;
  int order;
  uint64_t old_value;
  void* library_state;
  const void* object;
  uint8_t object_size;
};

struct WaitResult {
  uint64_t value;
  bool has_value : 1;
  bool is_timeout : 1;
};

namespace {

constexpr uint32_t kSpinOnlyFlag = 8;

// A wait for an object that is not a futex word uses one of these, which each notification changes.
constinit LibcVariable<std::array<uint32_t, 1021>> proxy_versions{};
HEDDLE_PROCESS_VARIABLE(proxy_versions);

const void* get_proxy_version(const void* object) {
  return &proxy_versions.value[to_address(object) % proxy_versions.value.size()];
}

WaitResult wait_for_change(const WaitArguments& arguments, Wait wait) {
  if ((arguments.flags & kSpinOnlyFlag) != 0) return {.is_timeout = true};
  const auto old_value = static_cast<uint32_t>(arguments.old_value);
  if (call_operation(OperationKind::kFutexWait, arguments.object, kStateSize, old_value) != 0)
    return {};
  return {.is_timeout = call_operation(OperationKind::kFutexResume, arguments.object, 0, 0, wait) ==
                        ETIMEDOUT};
}

}  // namespace

HEDDLE_EXPORT bool set_up_proxy_wait(WaitArguments& arguments, const void* object) asm(
    "_ZNSt8__detail11__wait_args19_M_setup_proxy_waitEPKv");
HEDDLE_EXPORT WaitResult wait_on_object(const void* object, WaitArguments& arguments) asm(
    "_ZNSt8__detail11__wait_implEPKvRNS_16__wait_args_baseE");
HEDDLE_EXPORT WaitResult
wait_on_object_until(const void* object, WaitArguments& arguments, const int64_t& deadline_ns) asm(
    "_ZNSt8__detail17__wait_until_implEPKvRNS_16__wait_args_baseERKNSt6chrono8durationIlSt5ratio"
    "ILl1ELl1000000000EEEE");
HEDDLE_EXPORT void
notify_waiters(const void* object, bool wakes_all, const WaitArguments& arguments) asm(
    "_ZNSt8__detail13__notify_implEPKvbRKNS_16__wait_args_baseE");

// A null `object` only reloads the version.
bool set_up_proxy_wait(WaitArguments& arguments, const void* object) {
  if (object != nullptr) {
    if (arguments.object == object && arguments.object_size == kStateSize) return false;
    arguments.object = get_proxy_version(object);
    arguments.object_size = kStateSize;
  }
  arguments.old_value = load_version(arguments.object, __ATOMIC_ACQUIRE);
  return true;
}

WaitResult wait_on_object(const void* /*object*/, WaitArguments& arguments) {
  return wait_for_change(arguments, {});
}

WaitResult wait_on_object_until(const void* /*object*/, WaitArguments& arguments,
                                const int64_t& deadline_ns) {
  const int64_t time_ns = std::max<int64_t>(deadline_ns, 0);
  const timespec deadline{time_ns / 1'000'000'000, time_ns % 1'000'000'000};
  return wait_for_change(arguments, make_timed_wait(CLOCK_MONOTONIC, &deadline));
}

void notify_waiters(const void* object, bool wakes_all, const WaitArguments& arguments) {
  if (arguments.object_size != kStateSize) {
    object = get_proxy_version(object);
    add_to_version(object, 1, __ATOMIC_RELEASE);
    wakes_all = true;
  }
  call_operation(OperationKind::kFutexWake, object, 0, wakes_all ? INT_MAX : 1);
}

}  // namespace heddle::runtime
