#include "runtime/guest/kernel/thread_attributes.h"

#include <sched.h>
#include <sys/resource.h>

#include <algorithm>

#include "runtime/guest/host_calls.h"
#include "runtime/guest/kernel/core/call_table.h"
#include "runtime/guest/kernel/core/user_memory.h"
#include "runtime/guest/kernel/machine_identity.h"
#include "runtime/guest/state.h"
#include "runtime/guest/sync/threads.h"

namespace heddle::runtime {
namespace {

using CpuMask = uint64_t;
static_assert(8 * sizeof(CpuMask) == kMaxCpuCount);

struct ThreadAttributes {
  CpuMask excluded_cpus;
  int8_t nice_value;
  uint8_t policy;
  uint8_t priority;

  bool operator==(const ThreadAttributes&) const = default;
};

struct alignas(kPageSize) AttributeTable {
  std::array<ThreadAttributes, kMaxThreadCount> threads;
};

constinit AttributeTable attribute_table{};

CpuMask get_online_cpus() { return ~CpuMask{0} >> (kMaxCpuCount - get_cpu_count()); }

// A mask for a larger machine is accepted, since EINVAL would look like a bug of the program.
void restrict_cpus(ThreadAttributes& attributes, CpuMask cpus) {
  if ((cpus & get_online_cpus()) != 0) attributes.excluded_cpus = get_online_cpus() & ~cpus;
}

// glibc passes the real ID for the main thread.
ThreadAttributes& find_attributes(int thread_id) {
  const ThreadId thread = thread_id == 0 ? current_thread_id : thread_id - kVirtualProcessId;
  return attribute_table.threads[thread < kMaxThreadCount ? thread : 0];
}

int get_affinity(int thread_id, size_t size, uint64_t* mask) {
  if (size < sizeof *mask) return -EINVAL;
  read_cpu_count();
  const CpuMask cpus = get_online_cpus() & ~find_attributes(thread_id).excluded_cpus;
  return store_to_user(mask, cpus) != 0 ? -EFAULT : static_cast<int>(sizeof *mask);
}

int set_affinity(int thread_id, size_t size, const void* mask) {
  CpuMask cpus = 0;
  if (const int error = copy_from_user(&cpus, mask, std::min(size, sizeof cpus))) return error;
  restrict_cpus(find_attributes(thread_id), cpus);
  return 0;
}

int set_policy(int thread_id, int policy, const int* pointer) {
  int priority = 0;
  if (const int error = load_from_user(priority, pointer)) return error;
  policy &= ~SCHED_RESET_ON_FORK;
  const bool is_valid = policy == SCHED_FIFO || policy == SCHED_RR
                            ? priority >= 1 && priority <= 99
                            : priority == 0 && (policy == SCHED_OTHER || policy == SCHED_BATCH ||
                                                policy == SCHED_IDLE);
  if (!is_valid) return -EINVAL;
  find_attributes(thread_id).policy = policy;
  find_attributes(thread_id).priority = priority;
  return 0;
}

int set_priority(int thread_id, const int* priority) {
  return set_policy(thread_id, find_attributes(thread_id).policy, priority);
}

int set_nice_value(int /*scope*/, int thread_id, int value) {
  find_attributes(thread_id).nice_value = std::clamp(value, PRIO_MIN, PRIO_MAX - 1);
  return 0;
}

constexpr ModelledCall kThreadAttributeCallTable[] = {
    HEDDLE_CALL(sched_getaffinity, kThread, get_affinity),
    HEDDLE_CALL(sched_setaffinity, kThread, set_affinity),
    HEDDLE_CALL(sched_getscheduler, kThread,
                [](int thread_id) { return find_attributes(thread_id).policy; }),
    HEDDLE_CALL(sched_setscheduler, kThread, set_policy),
    HEDDLE_CALL(sched_getparam, kThread,
                [](int thread_id, int* priority) {
                  return store_to_user(priority, find_attributes(thread_id).priority);
                }),
    HEDDLE_CALL(sched_setparam, kThread, set_priority),
    HEDDLE_CALL(getpriority, kThread,
                [](int /*scope*/, int thread_id) {
                  return PRIO_MAX - find_attributes(thread_id).nice_value;
                }),
    HEDDLE_CALL(setpriority, kThread, set_nice_value),
};

}  // namespace

constinit const CallList kAttributeCalls = kThreadAttributeCallTable;

void inherit_thread_attributes(ThreadId child, const pthread_attr_t* attributes) {
  ThreadAttributes inherited = find_attributes(0);
  cpu_set_t cpus;
  // Without an affinity, `attributes` gives the set of all CPUs.
  if (attributes != nullptr && pthread_attr_getaffinity_np(attributes, sizeof cpus, &cpus) == 0 &&
      !CPU_ISSET(CPU_SETSIZE - 1, &cpus)) {
    restrict_cpus(inherited, cpus.__bits[0]);
  }
  int inheritance = PTHREAD_INHERIT_SCHED;
  if (attributes != nullptr) pthread_attr_getinheritsched(attributes, &inheritance);
  if (inheritance == PTHREAD_EXPLICIT_SCHED) {
    int policy = 0;
    sched_param parameters{};
    pthread_attr_getschedpolicy(attributes, &policy);
    pthread_attr_getschedparam(attributes, &parameters);
    inherited.policy = policy;
    inherited.priority = parameters.sched_priority;
  }
  if (inherited != attribute_table.threads[child]) attribute_table.threads[child] = inherited;
}

HEDDLE_EXPORT int pthread_setaffinity_np(pthread_t handle, size_t size,
                                         const cpu_set_t* mask) noexcept {
  return -set_affinity(kVirtualProcessId + resolve_handle(handle).id, size, mask);
}

HEDDLE_EXPORT int pthread_getaffinity_np(pthread_t handle, size_t size, cpu_set_t* mask) noexcept {
  const GuestThread& thread = resolve_handle(handle);
  return sched_getaffinity(kVirtualProcessId + thread.id, size, mask) == 0 ? 0 : errno;
}

HEDDLE_EXPORT int sched_getcpu() noexcept {
  uint8_t& cpu_number = get_guest_thread().cpu_number;
  if (cpu_number == 0) {
    cpu_number = current_thread_id % get_cpu_count() + 1;
    const uint8_t last_number = guest_process.last_cpu_number;
    if (last_number != 0 && last_number != cpu_number && offer_deviation(ChoiceKind::kOtherReuse)) {
      cpu_number = last_number;
    }
  }
  int cpu = cpu_number - 1;
  while ((find_attributes(0).excluded_cpus >> cpu & 1) != 0) cpu = (cpu + 1) % get_cpu_count();
  guest_process.last_cpu_number = cpu + 1;
  return cpu;
}

}  // namespace heddle::runtime
