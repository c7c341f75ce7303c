#pragma once

#include <string_view>

#include "search/schedule/record.h"

namespace heddle {

// Returns the name in reports, such as "pass" or "data_race".
std::string_view get_outcome_name(Outcome outcome);

}  // namespace heddle
