// Maps the runtime's address space, and replaces the functions whose files need a guest.

#include <gtest/gtest.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "runtime/host/machine/native/page_protections.h"
#include "runtime/host/shadow/marks.h"
#include "runtime/host/support/host_allocator.h"
#include "runtime/host/support/modules.h"

namespace heddle::runtime {

extern "C" int64_t heddle_run_system_call(const SystemCall* call) {
  const auto& arguments = call->arguments;
  return syscall(static_cast<long>(call->number), arguments[0], arguments[1], arguments[2],
                 arguments[3], arguments[4], arguments[5]);
}

extern "C" bool heddle_copy_or_fail(void* destination, const void* source, size_t size) {
  std::memmove(destination, source, size);
  return true;
}

BlockHeap& get_dense_heap() {
  static BlockHeap heap;
  if (!heap.has_memory()) {
    const uint64_t begin = to_address(reserve_host_memory(kGibibyte));
    heap.assign_memory({begin, begin + kGibibyte});
  }
  return heap;
}

void* allocate_dense_block(size_t size) { return get_dense_heap().allocate_block(size); }

// No reservation is released, so those of all fixtures in full would exhaust the address space.
uint8_t* reserve_growing_memory(uint64_t size) {
  return reserve_host_memory(std::min(size, 4 * kGibibyte));
}
uint8_t* reserve_huge_page_memory(uint64_t size) { return reserve_host_memory(size); }

std::vector<AddressRange> list_constant_ranges() { return {}; }

void enforce_protections(const PageProtections& /*protections*/, PageRange /*pages*/,
                         bool /*is_enforced*/) {}

namespace {

class RuntimeEnvironment final : public testing::Environment {
  void SetUp() override {
    map_address_space();
    page_tracker = new PageTracker;
  }
};

[[maybe_unused]] const auto* const kEnvironment =
    testing::AddGlobalTestEnvironment(new RuntimeEnvironment);

}  // namespace
}  // namespace heddle::runtime
