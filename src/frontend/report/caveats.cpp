#include "frontend/report/caveats.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/text.h"

namespace heddle {
namespace {

constexpr std::string_view kNdebugCaveat = "assertions are compiled out (NDEBUG)";

std::string describe_share(uint64_t count, uint64_t total_count, std::string_view plural_noun) {
  return fmt::format(" in {} of {} {}", format_count(count), format_count(total_count),
                     plural_noun);
}

bool has_ndebug_file(const ProgramSpec& program) { return program.ndebug_file_count != 0; }

}  // namespace

std::vector<std::string> list_program_caveats(const ProgramSpec& program) {
  std::vector<std::string> caveats;
  if (has_ndebug_file(program)) {
    caveats.emplace_back(kNdebugCaveat);
    if (program.ndebug_file_count < program.source_file_count) {
      caveats.back() +=
          describe_share(program.ndebug_file_count, program.source_file_count, "source files");
    }
  }
  return caveats;
}

std::string format_program_caveats(const ProgramSpec& program) {
  std::string text;
  for (const std::string& caveat : list_program_caveats(program)) text += "; " + caveat;
  return text;
}

std::string format_run_caveats(const RunInfo& run) {
  if (run.programs.size() == 1) return format_program_caveats(run.programs.front());
  const uint64_t count = std::ranges::count_if(run.programs, has_ndebug_file);
  if (count == 0) return "";
  return fmt::format("; {}{}", kNdebugCaveat,
                     describe_share(count, run.programs.size(), "programs"));
}

}  // namespace heddle
