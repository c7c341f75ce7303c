// Reads abi/scope_table.h: the parts of a thread's live frames that hold no live variable.
#pragma once

#include <functional>
#include <span>
#include <unordered_map>
#include <vector>

#include "runtime/abi/scope_table.h"
#include "runtime/host/shadow/access_set.h"
#include "runtime/host/support/unwinder.h"

namespace heddle::runtime {

class EndedScopes {
 public:
  // Makes guest memory readable at its address.
  using MemoryLoader = std::function<void(AddressRange)>;

  explicit EndedScopes(MemoryLoader load_memory) : load_memory_(std::move(load_memory)) {}

  // Returns the variables in `frames` whose scope has ended. `frames` is the whole trace of a
  // suspended thread. The result is valid until the next call.
  std::span<const AddressRange> list_variables(const StackTrace& frames);

 private:
  ScopeEntry read_entry(uint64_t frame_address, uint64_t variable_number);
  uint64_t get_function_address(uint64_t code_address);

  const MemoryLoader load_memory_;
  uint64_t loaded_page_ = 0;
  std::unordered_map<uint64_t, uint64_t> function_addresses_;
  std::vector<AddressRange> variables_;
};

bool intersects_variables(const PageAccess& access, std::span<const AddressRange> variables);

}  // namespace heddle::runtime
