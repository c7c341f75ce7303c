#include "search/schedule/outcome.h"

#include <array>

namespace heddle {

std::string_view get_outcome_name(Outcome outcome) {
  static constexpr std::array<std::string_view, 8> kNames = {
      "pass", "assertion", "crash", "exit_code", "deadlock", "hang", "data_race", "use_after_free"};
  return kNames.at(static_cast<size_t>(outcome));
}

}  // namespace heddle
