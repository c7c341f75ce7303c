#pragma once

#include <cstdint>
#include <string>

namespace heddle {

// Names the last release that executes programs with the scheduling rules `semantics_version`.
std::string describe_release(uint32_t semantics_version);

}  // namespace heddle
