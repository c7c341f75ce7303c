// Finds the code and the variables whose races the user accepts. The runtime makes their accesses
// steps, so that a failure behind such a race is still found.
#pragma once

#include <string>
#include <vector>

#include "execution/program/code_audit.h"
#include "runtime_api/accepted_code.h"
#include "runtime_api/faults.h"

namespace heddle {

// `binaries` are as for audit_program_code. The result omits those in which nothing is accepted.
std::vector<runtime_api::AcceptedCode> find_accepted_code(const std::vector<NamedBinary>& binaries,
                                                          const std::vector<std::string>& rules);

// Returns the code that the fault: rules among `rules` match.
std::vector<runtime_api::CodeRanges> find_fault_free_code(const std::vector<NamedBinary>& binaries,
                                                          const std::vector<std::string>& rules);

}  // namespace heddle
