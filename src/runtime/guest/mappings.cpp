#include "runtime/guest/mappings.h"

#include <sys/mman.h>
#include <sys/syscall.h>

#include "runtime/guest/state.h"

namespace heddle::runtime {
namespace {

// Takes plain anonymous memory from a region of the thread that is mapped already.
std::optional<int64_t> map_anonymous_memory(const SystemCall& call) {
  const uint64_t size = call.arguments[1];
  const int flags =
      static_cast<int>(call.arguments[3]) & ~(MAP_POPULATE | MAP_NORESERVE | MAP_STACK);
  const AddressRange slot = kAnonymousMappings.get_slot(current_thread_id);
  uint64_t& used_bytes = get_guest_thread().heap.used_mapping_bytes;
  if (call.arguments[0] != 0 || static_cast<int>(call.arguments[2]) != (PROT_READ | PROT_WRITE) ||
      flags != (MAP_PRIVATE | MAP_ANONYMOUS) || size == 0 || size > slot.size() - used_bytes) {
    return std::nullopt;
  }
  const uint64_t address = slot.begin + used_bytes;
  used_bytes += align_up(size, kPageSize);
  return address;
}

}  // namespace

std::optional<int64_t> emulate_mapping_call(const SystemCall& call) {
  if (call.number == SYS_mmap) return map_anonymous_memory(call);
  const auto advice = static_cast<uint32_t>(call.arguments[2]);
  const bool is_hint =
      advice <= MADV_WILLNEED || advice == MADV_HUGEPAGE || advice == MADV_NOHUGEPAGE;
  if (call.number == SYS_madvise && is_hint) return 0;
  return std::nullopt;
}

}  // namespace heddle::runtime
