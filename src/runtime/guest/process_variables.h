// The runtime's variables of which each process has its own copy. Any other is common to all
// processes, like the state of a kernel.
#pragma once

#include <span>
#include <vector>
#include "runtime/abi/address_space.h"

namespace heddle::runtime {

struct ProcessVariable {
  const void* address;
  uint64_t size;
};

// `name` must be aligned to a page, and its size must be a multiple of one.
#define HEDDLE_PROCESS_VARIABLE(name)                              \
  static_assert(sizeof(name) % kPageSize == 0);                    \
  [[gnu::section("heddle_process_variables"),                      \
    gnu::used]] constinit const ProcessVariable kVariable_##name { \
    &(name), sizeof(name)                                          \
  }

extern "C" const ProcessVariable __start_heddle_process_variables[],
    __stop_heddle_process_variables[];

// For the host.
inline std::vector<AddressRange> list_process_variables() {
  std::vector<AddressRange> ranges;
  for (const auto& [address, size] :
       std::span(+__start_heddle_process_variables, +__stop_heddle_process_variables)) {
    ranges.push_back({to_address(address), to_address(address) + size});
  }
  return ranges;
}

}  // namespace heddle::runtime
