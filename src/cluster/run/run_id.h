#pragma once

#include <cstdint>
#include <string>

namespace heddle {

// Returns an ID such as "20270108-5f3a9c1e42". IDs of earlier UTC dates compare lower.
std::string make_run_id(int64_t unix_time_ms, uint64_t random_number);

}  // namespace heddle
