// NDEBUG removes the checks of `assert` and of similar macros, and with them their failures.
// compiler/include/features.h records its states in each translation unit that has a libc header.
#pragma once

#include "execution/program/program.h"

namespace heddle {

// Sets `has_assertions` and `assertion_modes` of `program` from its binaries.
void read_assertion_modes(Program& program);

}  // namespace heddle
