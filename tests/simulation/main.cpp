// simulate SEED          runs one seed and prints its log.
// simulate FIRST LAST    runs the seeds from FIRST to LAST and prints one line for each.
#include <cstdio>
#include <cstdlib>

#include "simulation/scenario.h"
#include "simulation/violation.h"

namespace {

uint64_t current_seed = 0;

}  // namespace

void heddle::report_violation(std::string_view promise, std::string_view description) {
  fmt::print("seed {}: violation of {}: {}\n", current_seed, promise, description);
  std::fflush(stdout);
  std::_Exit(1);
}

int main(int argument_count, char** arguments) try {
  if (argument_count != 2 && argument_count != 3) {
    fmt::print(stderr, "usage: simulate SEED | simulate FIRST_SEED LAST_SEED\n");
    return 2;
  }
  const bool prints_log = argument_count == 2;
  const uint64_t last_seed = std::stoull(arguments[argument_count - 1]);
  for (current_seed = std::stoull(arguments[1]); current_seed <= last_seed; ++current_seed) {
    const std::string summary = heddle::run_scenario(current_seed, prints_log);
    fmt::print("seed {}: passed with {}\n", current_seed, summary);
    std::fflush(stdout);
  }
  return 0;
} catch (const std::exception& error) {
  heddle::report_violation("liveness", std::string("uncaught exception: ") + error.what());
}
