// The runtime's variables of which each process has its own copy. Any other is common to all
// processes, like the state of a kernel.
#pragma once

#include <span>
#include <vector>
#include "runtime/abi/address_space.h"

namespace heddle::runtime {

struct ProcessVariable {
  const void* address;
  uint32_t size;
  bool is_kept_by_exec;
};

// `name` must be aligned to a page, and its size must be a multiple of one.
#define HEDDLE_PROCESS_VARIABLE(name) HEDDLE_DECLARE_PROCESS_VARIABLE(name, false)
// As above, for one that exec does not reset.
#define HEDDLE_KEPT_PROCESS_VARIABLE(name) HEDDLE_DECLARE_PROCESS_VARIABLE(name, true)

#define HEDDLE_DECLARE_PROCESS_VARIABLE(name, is_kept_by_exec)     \
  static_assert(sizeof(name) % kPageSize == 0);                    \
  [[gnu::section("heddle_process_variables"),                      \
    gnu::used]] constinit const ProcessVariable kVariable_##name { \
    &(name), sizeof(name), is_kept_by_exec                         \
  }

extern "C" const ProcessVariable __start_heddle_process_variables[],
    __stop_heddle_process_variables[];

// For the host. Lists all of them, or only those that exec keeps.
inline std::vector<AddressRange> list_process_variables(bool are_kept_by_exec = false) {
  std::vector<AddressRange> ranges;
  for (const auto& [address, size, is_kept] :
       std::span(+__start_heddle_process_variables, +__stop_heddle_process_variables)) {
    if (is_kept || !are_kept_by_exec)
      ranges.push_back({to_address(address), to_address(address) + size});
  }
  return ranges;
}

}  // namespace heddle::runtime
