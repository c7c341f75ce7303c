#pragma once

#include <string_view>

#include "runtime/abi/request.h"

namespace heddle::runtime {

// The program's name for the scratch directory, whose real path differs between workers.
inline constexpr std::string_view kScratchDirectory = "/proc/self/fd/202";

// Passes `call` to the kernel and returns its result. A call on a file that the program's threads
// can share is a step. In the sandbox, /tmp stands for the scratch directory, and a file that the
// sandbox denies ends the schedule as refused, since the error would look like a bug of the
// program.
int64_t forward_system_call(SystemCall call);

}  // namespace heddle::runtime
