// The ID of a pool's worker is POOL-HOST-DIRECTORY-START. The last two parts are random numbers:
// one is stored in the worker's directory, and the other is drawn at each start.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace heddle {

// Returns `name` with a hyphen and the eight hexadecimal digits of `number`.
std::string append_id_part(const std::string& name, uint32_t number);

// The name under which a drain is stored. For a pool's worker it omits START, so that a drain or a
// fault outlasts a restart. For any other worker it is `worker_name`.
std::string_view get_drain_name(std::string_view worker_name);

}  // namespace heddle
