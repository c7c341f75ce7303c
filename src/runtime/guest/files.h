#pragma once

#include "runtime/abi/request.h"

namespace heddle::runtime {

// Returns whether `call` uses a file that the program's threads can share. Such a call is a step.
bool is_file_operation(const SystemCall& call);

}  // namespace heddle::runtime
