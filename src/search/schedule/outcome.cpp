#include "search/schedule/outcome.h"

#include <array>

namespace heddle {

std::string_view get_outcome_name(Outcome outcome) {
  static constexpr std::array<std::string_view, 10> kNames = {
      "pass", "assertion", "crash",          "exit_code",       "deadlock",
      "hang", "data_race", "use_after_free", "buffer_overflow", "timing_assumption"};
  return kNames.at(static_cast<size_t>(outcome));
}

}  // namespace heddle
