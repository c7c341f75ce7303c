#include <sys/mman.h>

#include "runtime/host/support/system.h"

namespace heddle::runtime {

// Replaces the runtime's function, which needs the fixed address space of a test process.
uint8_t* reserve_host_memory(uint64_t size) {
  return static_cast<uint8_t*>(mmap(nullptr, size, PROT_READ | PROT_WRITE,
                                    MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
}

}  // namespace heddle::runtime
