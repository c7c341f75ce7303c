// Numbers the distinct stacks of memory accesses, unwinding each only once.
#pragma once

#include <map>
#include <utility>
#include <vector>

#include "runtime/support/unwinder.h"

namespace heddle::runtime {

class StackTable {
 public:
  // The stack of `context` must be current in memory.
  uint32_t intern_stack(const Context& context);
  const control::Stack& get_stack(uint32_t index) const { return *stacks_[index]; }

 private:
  struct KnownTrace {
    StackTrace trace;
    uint32_t index;
  };

  std::map<std::pair<uint64_t, uint64_t>, std::vector<KnownTrace>> traces_by_rip_and_rsp_;
  std::map<control::Stack, uint32_t> indexes_;
  std::vector<const control::Stack*> stacks_;
};

}  // namespace heddle::runtime
