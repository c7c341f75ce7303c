#pragma once

#include "runtime/abi/address_space.h"
#include "runtime/abi/transitions.h"

namespace heddle::runtime {

// Executes `call`. Where the kernel would choose a random address for a mapping, the address
// follows from the earlier calls instead.
int64_t run_with_fixed_addresses(const SystemCall& call);

// The addresses that such calls have used so far. Some of them may be unmapped.
AddressRange get_placed_mappings();

}  // namespace heddle::runtime
