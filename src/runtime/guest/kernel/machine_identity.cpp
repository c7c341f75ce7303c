#include "runtime/guest/kernel/machine_identity.h"

#include <sched.h>
#include <sys/sysinfo.h>
#include <unistd.h>

#include "runtime/guest/host_calls.h"
#include "runtime/host/support/hash.h"

namespace heddle::runtime {

void fill_random_bytes(uint8_t* destination, size_t size) {
  note_hidden_change();
  uint64_t& counter = get_guest_thread().random_counter;
  uint64_t bits = 0;
  for (size_t index = 0; index < size; ++index, bits >>= 8) {
    if (index % 8 == 0) bits = hash_bytes(&++counter, sizeof counter, current_thread_id);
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

HEDDLE_EXPORT int get_nprocs() noexcept { return kVirtualCpuCount; }
HEDDLE_EXPORT int get_nprocs_conf() noexcept { return kVirtualCpuCount; }

HEDDLE_EXPORT int sched_getcpu() noexcept {
  return static_cast<int>(current_thread_id % kVirtualCpuCount);
}

HEDDLE_EXPORT int getcpu(unsigned* cpu, unsigned* node) noexcept {
  if (cpu != nullptr) *cpu = sched_getcpu();
  if (node != nullptr) *node = 0;
  return 0;
}

HEDDLE_EXPORT long sysconf(int name) noexcept {
  switch (name) {
    case _SC_NPROCESSORS_CONF:
    case _SC_NPROCESSORS_ONLN:
      return kVirtualCpuCount;
    case _SC_PHYS_PAGES:
    case _SC_AVPHYS_PAGES:
      return static_cast<long>(guest_configuration.settings.memory_limit_mib *
                               (kMebibyte / kPageSize));
    default:
      return guest_configuration.libc.sysconf(name);
  }
}

}  // namespace heddle::runtime
