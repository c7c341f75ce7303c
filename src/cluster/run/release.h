#pragma once

#include <cstdint>
#include <string>

namespace heddle {

// Describes the releases that execute programs with the scheduling rules `semantics_version`.
std::string describe_release(uint32_t semantics_version);

}  // namespace heddle
