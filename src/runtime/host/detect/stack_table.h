// Numbers the distinct stacks of memory accesses, unwinding each only once.
#pragma once

#include <list>
#include <map>
#include <utility>
#include <vector>

#include "runtime/host/support/unwinder.h"

namespace heddle::runtime {

class StackTable {
 public:
  struct KnownTrace {
    StackTrace trace;
    uint32_t index;
    bool is_retained;  // False for a corrupt stack.
  };

  // The stack of `context` must be current in memory. The result is valid until the next call, or
  // for the table's lifetime if it is retained.
  const KnownTrace& intern_stack(const Context& context);
  const runtime_api::Stack& get_stack(uint32_t index) const { return *stacks_[index]; }

 private:
  KnownTrace last_trace_;
  std::map<std::pair<uint64_t, uint64_t>, std::list<KnownTrace>> traces_by_rip_and_rsp_;
  std::map<runtime_api::Stack, uint32_t> indexes_;
  std::vector<const runtime_api::Stack*> stacks_;
};

}  // namespace heddle::runtime
