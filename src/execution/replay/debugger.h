#pragma once

#include <string>
#include <vector>

#include "execution/program/program.h"
#include "search/schedule/prefix.h"

namespace heddle {

// Runs `prefix` under gdb on this process's terminal and returns when gdb exits. gdb stops at each
// forced switch and at the failure. It gets `gdb_arguments` last; their -ex commands run at the
// first stop.
void debug_schedule(const Program& program, const Prefix& prefix,
                    const std::vector<std::string>& gdb_arguments = {});

}  // namespace heddle
