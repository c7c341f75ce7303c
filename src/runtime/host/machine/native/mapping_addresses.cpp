#include "runtime/host/machine/native/mapping_addresses.h"

#include <sys/mman.h>

#include <algorithm>
#include <cerrno>

#include "runtime/host/support/system.h"

namespace heddle::runtime {
namespace {

// The kernel places nothing here, and execution/sandbox/address_layout.h uses what follows.
constexpr AddressRange kPlacedMappings{0x5150'0000'0000, 0x5550'0000'0000};

uint64_t next_address = kPlacedMappings.begin;

int64_t map_at_free_address(SystemCall call) {
  uint64_t& address = call.arguments[0];
  const uint64_t size = align_up(call.arguments[1], kPageSize);
  call.arguments[3] |= MAP_FIXED_NOREPLACE;
  address -= address % kPageSize;
  if (address != 0 && heddle_run_system_call(&call) >= 0) return static_cast<int64_t>(address);

  address = next_address;
  for (uint64_t step = size; address < kPlacedMappings.end && size <= kPlacedMappings.end - address;
       address += step, step *= 2) {
    const int64_t result = heddle_run_system_call(&call);
    if (result >= 0) next_address = address + size;
    if (result != -EEXIST) return result;
  }
  return -ENOMEM;
}

int64_t remap_to_free_address(const SystemCall& call) {
  const auto& [address, size, new_size, flags, new_address, unused] = call.arguments;
  if (flags == MREMAP_MAYMOVE) {
    const int64_t result = call_kernel(SYS_mremap, address, size, new_size, 0);
    if (result != -ENOMEM) return result;
  }
  const int64_t target = map_at_free_address(
      {SYS_mmap, {0, new_size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE}});
  if (target < 0) return target;
  return call_kernel(SYS_mremap, address, size, new_size, flags | MREMAP_FIXED, target);
}

}  // namespace

AddressRange get_placed_mappings() { return {kPlacedMappings.begin, next_address}; }

int64_t run_with_fixed_addresses(const SystemCall& call) {
  const uint64_t flags = call.arguments[3];
  if (call.number == SYS_mmap && (flags & (MAP_FIXED | MAP_FIXED_NOREPLACE | MAP_32BIT)) == 0) {
    return map_at_free_address(call);
  }
  if (call.number == SYS_mremap && (flags & (MREMAP_MAYMOVE | MREMAP_FIXED)) == MREMAP_MAYMOVE) {
    return remap_to_free_address(call);
  }
  const int64_t result = heddle_run_system_call(&call);
  if (call.number == SYS_munmap && result == 0 && kPlacedMappings.contains(call.arguments[0])) {
    next_address = std::min(next_address, call.arguments[0]);
  }
  return result;
}

}  // namespace heddle::runtime
