// NDEBUG removes the checks of `assert` and of similar macros, and with them their failures.
// compiler/assertion_records.h and compiler/include/features.h record its states in each
// translation unit.
#pragma once

#include "execution/program/program.h"

namespace heddle {

// Sets `has_assertions`, `assertion_modes` and the counts of files of `program` from its binaries.
void read_assertion_modes(Program& program);

}  // namespace heddle
