#include "search/schedule/fault_names.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"
#include "search/schedule/settings.h"

namespace heddle {

std::vector<std::string_view> list_fault_names(uint32_t faults) {
  std::vector<std::string_view> names;
  for (auto number = static_cast<size_t>(kFirstFaultKind);
       number <= static_cast<size_t>(kLastFaultKind); ++number) {
    if ((faults & get_fault_bit(static_cast<ChoiceKind>(number))) != 0) {
      names.push_back(kChoiceKindNames[number].keyword);
    }
  }
  return names;
}

uint32_t parse_fault_name(std::string_view name) {
  const std::vector<std::string_view> names = list_fault_names(UINT32_MAX);
  const auto match = std::ranges::find(names, name);
  if (match == names.end()) {
    throw Error(ErrorCode::kInvalidInput,
                fmt::format("\"{:.40}\" is no kind of fault; the kinds are {}", name,
                            fmt::join(names, ", ")));
  }
  return get_fault_bit(kFirstFaultKind) << (match - names.begin());
}

}  // namespace heddle
