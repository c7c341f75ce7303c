#pragma once

#include <string_view>

#include "search/schedule/record.h"

namespace heddle {

// Returns "pass", "assertion", "crash", "exit_code", "deadlock", "hang", "data_race" or
// "use_after_free".
std::string_view get_outcome_name(Outcome outcome);

}  // namespace heddle
