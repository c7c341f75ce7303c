#pragma once

#include "runtime/abi/transitions.h"

namespace heddle::runtime {

// Executes `call`. Where the kernel would choose a random address for a mapping, the address
// follows from the earlier calls instead.
int64_t run_with_fixed_addresses(const SystemCall& call);

}  // namespace heddle::runtime
