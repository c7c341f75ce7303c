// Converts between ScheduleSettings::faults and the names of its kinds.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

namespace heddle {

// In the order of ChoiceKind.
std::vector<std::string_view> list_fault_names(uint32_t faults);

// Returns the bit of the kind `name`. Throws kInvalidInput with the known names.
uint32_t parse_fault_name(std::string_view name);

}  // namespace heddle
