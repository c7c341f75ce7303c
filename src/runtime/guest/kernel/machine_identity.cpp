#include "runtime/guest/kernel/machine_identity.h"

#include <malloc.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>
#include <sys/times.h>
#include <unistd.h>

#include "runtime/guest/host_calls.h"
#include "runtime/guest/kernel/core/kernel_process.h"
#include "runtime/guest/kernel/core/scheduling.h"
#include "runtime/guest/kernel/core/user_memory.h"
#include "runtime/guest/kernel/faults/crash_image.h"
#include "runtime/guest/process_variables.h"
#include "runtime/host/support/hash.h"

namespace heddle::runtime {
namespace {

template <typename Value>
int64_t store_result(uint64_t address, const Value& value) {
  return store_to_user(to_pointer<Value>(address), value);
}

// Only the limit on descriptors has an effect.
struct alignas(kPageSize) ResourceLimits {
  constexpr ResourceLimits() {
    limits.fill({RLIM_INFINITY, RLIM_INFINITY});
    limits[RLIMIT_STACK].rlim_cur = 8 * kMebibyte;
    limits[RLIMIT_NOFILE] = {kMaxDescriptorCount, kMaxDescriptorCount};
  }

  std::array<rlimit, RLIM_NLIMITS> limits{};
};

constinit ResourceLimits resource_limits;
HEDDLE_KEPT_PROCESS_VARIABLE(resource_limits);

int64_t exchange_resource_limit(uint32_t resource, uint64_t new_address, uint64_t old_address) {
  if (resource >= RLIM_NLIMITS) return -EINVAL;
  const rlimit previous = resource_limits.limits[resource];
  if (new_address != 0) {
    rlimit limit{};
    if (const int error = load_from_user(limit, to_pointer<rlimit>(new_address))) return error;
    if (limit.rlim_cur > limit.rlim_max) return -EINVAL;
    if (limit.rlim_cur != RLIM_INFINITY && (resource == RLIMIT_FSIZE || resource == RLIMIT_AS ||
                                            resource == RLIMIT_DATA || resource == RLIMIT_NPROC)) {
      refuse_feature("setrlimit with RLIMIT_FSIZE, RLIMIT_AS, RLIMIT_DATA or RLIMIT_NPROC");
    }
    resource_limits.limits[resource] = limit;
  }
  return old_address != 0 ? store_result(old_address, previous) : 0;
}

int64_t get_priority_limit(int policy, int real_time_limit) {
  if (policy == SCHED_FIFO || policy == SCHED_RR) return real_time_limit;
  return policy == SCHED_OTHER || policy == SCHED_BATCH || policy == SCHED_IDLE ? 0 : -EINVAL;
}

// `thread` is kMaxThreadCount for the process.
uint64_t read_cpu_time_ns(ThreadId thread) {
  return call_service(Service::kReadCpuClock, nullptr, thread);
}

int64_t get_resource_usage(int scope, uint64_t address) {
  if (scope != RUSAGE_SELF && scope != RUSAGE_THREAD && scope != RUSAGE_CHILDREN) return -EINVAL;
  rusage usage{};
  if (scope != RUSAGE_CHILDREN) {
    const timespec time =
        to_timespec(read_cpu_time_ns(scope == RUSAGE_THREAD ? current_thread_id : kMaxThreadCount));
    usage.ru_utime = {time.tv_sec, time.tv_nsec / 1000};
    // The heap never shrinks. The constant stands for code and stacks.
    usage.ru_maxrss = static_cast<long>((4 * kMebibyte + mallinfo2().arena) / 1024);
  }
  return store_result(address, usage);
}

int64_t get_process_times(uint64_t address) {
  constexpr uint64_t kTickNs = 10'000'000;
  if (address != 0) {
    const tms times{.tms_utime = static_cast<clock_t>(read_cpu_time_ns(kMaxThreadCount) / kTickNs)};
    if (const int64_t error = store_result(address, times)) return error;
  }
  return static_cast<int64_t>(read_virtual_time_ns() / kTickNs);
}

// These options change nothing that a test can observe, since their getters are refused.
int64_t control_process(int option) {
  constexpr int kSetMappingName = 0x53564d41;  // PR_SET_VMA, from Linux 5.17.
  constexpr std::array kIgnoredOptions{PR_SET_DUMPABLE,     PR_SET_TIMERSLACK,  PR_SET_PTRACER,
                                       PR_SET_NO_NEW_PRIVS, PR_SET_THP_DISABLE, kSetMappingName};
  if (std::ranges::count(kIgnoredOptions, option) != 0) return 0;
  refuse_feature(begin_message("prctl with option ").append_number(option));
}

}  // namespace

int read_cpu_count() { return static_cast<int>(call_service(Service::kReadCpuCount)); }

uint64_t get_descriptor_limit() { return resource_limits.limits[RLIMIT_NOFILE].rlim_cur; }

std::optional<int64_t> emulate_machine_query(const SystemCall& call) {
  const auto& arguments = call.arguments;
  switch (call.number) {
    case SYS_sysinfo: {
      struct sysinfo machine {};
      machine.totalram = guest_configuration.settings.memory_limit_mib * kMebibyte;
      machine.freeram = machine.totalram;
      machine.uptime = get_time_after({}).tv_sec;
      machine.procs = machine.mem_unit = 1;
      return store_result(arguments[0], machine);
    }
    case SYS_getrusage:
      return get_resource_usage(static_cast<int>(arguments[0]), arguments[1]);
    case SYS_times:
      return get_process_times(arguments[0]);
    case SYS_getuid:
    case SYS_geteuid:
    case SYS_getgid:
    case SYS_getegid:
      if (!guest_configuration.is_sandboxed) return std::nullopt;
      return kVirtualUserId;
    case SYS_getgroups:
      return 0;
    case SYS_getrlimit:
      return exchange_resource_limit(arguments[0], 0, arguments[1]);
    case SYS_setrlimit:
      return exchange_resource_limit(arguments[0], arguments[1], 0);
    case SYS_prlimit64:
      if (arguments[0] != 0 && static_cast<int>(arguments[0]) != getpid() &&
          guest_process.has_forked)
        refuse_feature("prlimit of another process");
      return exchange_resource_limit(arguments[1], arguments[2], arguments[3]);
    case SYS_clock_getres:
      if (!is_valid_clock(static_cast<clockid_t>(arguments[0]))) return -EINVAL;
      return arguments[1] == 0 ? 0 : store_result(arguments[1], timespec{0, 1});
    case SYS_sched_get_priority_min:
      return get_priority_limit(static_cast<int>(arguments[0]), 1);
    case SYS_sched_get_priority_max:
      return get_priority_limit(static_cast<int>(arguments[0]), 99);
    case SYS_prctl:
      if (static_cast<int>(arguments[0]) == PR_SET_PDEATHSIG) {
        if (arguments[1] > kSignalCount) return -EINVAL;
        // The parent's end may precede or follow this call.
        if (get_current_process() != 0) begin_step(nullptr);
        get_kernel_process().parent_death_signal = arguments[1];
        return 0;
      }
      return control_process(static_cast<int>(arguments[0]));
    // These affect only residency.
    case SYS_mlock:
    case SYS_mlock2:
    case SYS_munlock:
    case SYS_mlockall:
    case SYS_munlockall:
    case SYS_mbind:
    case SYS_set_mempolicy:
      return 0;
    default:
      return std::nullopt;
  }
}

void fill_random_bytes(uint8_t* destination, size_t size) {
  record_hidden_change();
  uint64_t& counter = get_guest_thread().random_counter;
  const uint64_t seed = uint64_t{get_crash_count()} << 32 | current_thread_id;
  uint64_t bits = 0;
  for (size_t index = 0; index < size; ++index, bits >>= 8) {
    if (index % 8 == 0) bits = hash_bytes(&++counter, sizeof counter, seed);
    destination[index] = static_cast<uint8_t>(bits);
  }
}

// std::random_device, which would use the CPU's random number instructions.
HEDDLE_EXPORT void open_random_device() asm(
    "_ZNSt13random_device7_M_initERKNSt7__cxx1112basic_stringIcSt11char_traitsIcESaIcEEE");
HEDDLE_EXPORT void close_random_device() asm("_ZNSt13random_device7_M_finiEv");
HEDDLE_EXPORT uint32_t read_random_device() asm("_ZNSt13random_device9_M_getvalEv");
HEDDLE_EXPORT double get_random_device_entropy() asm("_ZNKSt13random_device13_M_getentropyEv");

void open_random_device() {}
void close_random_device() {}
double get_random_device_entropy() { return 0; }

uint32_t read_random_device() {
  uint32_t value = 0;
  fill_random_bytes(reinterpret_cast<uint8_t*>(&value), sizeof value);
  return value;
}

HEDDLE_EXPORT int get_nprocs() noexcept { return read_cpu_count(); }
HEDDLE_EXPORT int get_nprocs_conf() noexcept { return read_cpu_count(); }

HEDDLE_EXPORT int getcpu(unsigned* cpu, unsigned* node) noexcept {
  if (cpu != nullptr) *cpu = sched_getcpu();
  if (node != nullptr) *node = 0;
  return 0;
}

HEDDLE_EXPORT long sysconf(int name) noexcept {
  switch (name) {
    case _SC_NPROCESSORS_CONF:
    case _SC_NPROCESSORS_ONLN:
      return read_cpu_count();
    case _SC_PHYS_PAGES:
    case _SC_AVPHYS_PAGES:
      return static_cast<long>(guest_configuration.settings.memory_limit_mib *
                               (kMebibyte / kPageSize));
    default:
      return guest_configuration.libc.sysconf(name);
  }
}

}  // namespace heddle::runtime
