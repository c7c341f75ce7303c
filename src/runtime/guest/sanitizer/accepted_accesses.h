// Makes each access whose races are accepted a step, unless it is to the thread's own stack or
// precedes the first thread creation.
//
// host/detect/accepted_code.h redirects the calls in accepted code to heddle_accepted_call_entry. A
// call of an access callback continues at its replacement here, which makes the step. Any other
// call only sets a flag of the thread. If a rule can cover callees or variables, all other code
// calls the replacements too. They pass an access on unless it is to such a variable or the flag is
// set; then the host checks the stack, and the flag is cleared if no frame is accepted. The
// replacements also make the steps of shared_stores.h.
#pragma once

#include <algorithm>
#include <span>
#include <string_view>

#include "runtime/abi/address_space.h"

namespace heddle::runtime {

enum AcceptanceFlag : uint8_t {
  kAcceptedAccessFlag = 1,  // The thread's next access is accepted.
  kAcceptedCallerFlag = 2,  // The thread may be in a callee of code that a race: rule matches.
};

struct RedirectedCall {
  uint64_t return_address;
  uint64_t target : 56;
  uint64_t flags : 8;  // AcceptanceFlag values.
};

// Constant once the program runs.
struct alignas(kPageSize) AcceptedAccessTables {
  const RedirectedCall* calls;  // By ascending return address.
  size_t call_count;
  std::span<const uint64_t> variable_boundaries;
  AddressRange variable_extent;
};

extern AcceptedAccessTables accepted_access_tables;
extern "C" void heddle_accepted_call_entry();

// `boundaries` has the begin and end of each range, ascending.
inline bool is_within_boundaries(std::span<const uint64_t> boundaries, uint64_t address) {
  return (std::ranges::upper_bound(boundaries, address) - boundaries.begin()) % 2 != 0;
}

// Returns the replacement of the access callback or memory function `name`, or 0 for another name.
uint64_t find_access_replacement(std::string_view name);

// Whether `code_address` is a frame in the stack of each access that is a step, and of no other.
bool is_stepped_access_code(uint64_t code_address);

}  // namespace heddle::runtime
