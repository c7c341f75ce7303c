// Reads abi/scope_table.h: the parts of a thread's live frames that hold no live variable.
#pragma once

#include <tsl/robin_map.h>

#include <span>
#include <vector>

#include "runtime/abi/scope_table.h"
#include "runtime/host/detect/guest_memory.h"
#include "runtime/host/support/hash.h"
#include "runtime/host/support/unwinder.h"

namespace heddle::runtime {

class EndedScopes {
 public:
  explicit EndedScopes(GuestMemory& memory) : memory_(memory) {}

  // Returns the variables in `frames` whose scope has ended. `frames` is the whole trace of a
  // suspended thread. The result is valid until the next call.
  std::span<const AddressRange> list_variables(const StackTrace& frames);

 private:
  ScopeEntry read_entry(uint64_t frame_address, uint64_t variable_number);
  uint64_t get_function_address(uint64_t code_address);

  GuestMemory& memory_;
  uint64_t loaded_page_ = 0;
  tsl::robin_map<uint64_t, uint64_t, AddressHash> function_addresses_;
  std::vector<AddressRange> variables_;
};

bool intersects_variables(const PageAccess& access, std::span<const AddressRange> variables);

}  // namespace heddle::runtime
