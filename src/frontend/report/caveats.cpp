#include "frontend/report/caveats.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/text.h"
#include "search/schedule/fault_names.h"
#include "search/schedule/restriction.h"

namespace heddle {
namespace {

constexpr std::string_view kNdebugCaveat = "assertions are compiled out (NDEBUG)";
constexpr std::string_view kBatchCaveat =
    "races and memory errors are not checked beyond 8 times max_steps";

struct RestrictionText {
  Restriction restriction;
  std::string_view name;
  std::string_view caveat;
};

constexpr RestrictionText kRestrictionTexts[] = {
    {kKillRestriction, "kill", "a kill does not fall between all stores and pages of a write"},
    {kForkRestriction, "fork", "a fork does not fall between another thread's plain stores"},
    {kCommandRestriction, "command", "no thread runs between the calls of a shell command"},
    {kCrashRestriction, "crash", "a crash does not fall between one step's stores to a mapping"},
};

std::string describe_share(uint64_t count, uint64_t total_count, std::string_view plural_noun) {
  return fmt::format(" in {} of {} {}", format_count(count), format_count(total_count),
                     plural_noun);
}

bool has_ndebug_file(const ProgramSpec& program) { return program.ndebug_file_count != 0; }

bool has_uninterleaved_race(const ProgramResult& result) {
  return !result.uninterleaved_races.empty();
}

bool has_faults(const ProgramSpec& program) { return program.settings.faults != 0; }

std::string describe_faults(uint32_t faults) {
  return fmt::format("faults: {}", fmt::join(list_fault_names(faults), ", "));
}

constexpr std::string_view kPowerLossCaveat = "a power loss undoes everything or one change";

bool has_power_loss(const ProgramSpec& program) {
  return program.settings.has_fault(ChoiceKind::kPowerLoss);
}

}  // namespace

std::vector<std::string_view> list_restriction_names(uint32_t restriction_mask) {
  std::vector<std::string_view> names;
  for (const RestrictionText& text : kRestrictionTexts) {
    if ((restriction_mask & text.restriction) != 0) names.push_back(text.name);
  }
  return names;
}

std::vector<std::string> list_program_caveats(const RunReport& report, size_t program_index) {
  const ProgramSpec& program = report.run.programs[program_index];
  std::vector<std::string> caveats;
  if (has_faults(program)) caveats.push_back(describe_faults(program.settings.faults));
  if (has_power_loss(program)) {
    caveats.push_back(fmt::format("{} (file_system {})", kPowerLossCaveat,
                                  get_file_system_name(program.settings.file_system)));
  }
  if (has_ndebug_file(program)) {
    caveats.emplace_back(kNdebugCaveat);
    if (program.ndebug_file_count < program.source_file_count) {
      caveats.back() +=
          describe_share(program.ndebug_file_count, program.source_file_count, "source files");
    }
  }
  for (const std::string& location : report.result.programs[program_index].uninterleaved_races) {
    caveats.push_back(fmt::format("the suppressed race at {} is not fully interleaved", location));
  }
  if (report.result.programs[program_index].has_batched_atomics) caveats.emplace_back(kBatchCaveat);
  for (const RestrictionText& text : kRestrictionTexts) {
    if ((report.result.programs[program_index].restriction_mask & text.restriction) != 0)
      caveats.emplace_back(text.caveat);
  }
  return caveats;
}

std::string format_program_caveats(const RunReport& report, size_t program_index) {
  std::string text;
  for (const std::string& caveat : list_program_caveats(report, program_index))
    text += "; " + caveat;
  return text;
}

std::string format_run_caveats(const RunReport& report) {
  const size_t program_count = report.run.programs.size();
  if (program_count == 1) return format_program_caveats(report, 0);
  const auto format_caveat = [&](std::string_view caveat, uint64_t count) {
    return count == 0
               ? ""
               : fmt::format("; {}{}", caveat, describe_share(count, program_count, "programs"));
  };
  uint32_t faults = 0;
  for (const ProgramSpec& program : report.run.programs) faults |= program.settings.faults;
  std::string restrictions;
  for (const RestrictionText& text : kRestrictionTexts) {
    const auto is_restricted = [&](const ProgramResult& result) {
      return (result.restriction_mask & text.restriction) != 0;
    };
    restrictions +=
        format_caveat(text.caveat, std::ranges::count_if(report.result.programs, is_restricted));
  }
  return format_caveat(describe_faults(faults),
                       std::ranges::count_if(report.run.programs, has_faults)) +
         format_caveat(kPowerLossCaveat,
                       std::ranges::count_if(report.run.programs, has_power_loss)) +
         format_caveat(kNdebugCaveat, std::ranges::count_if(report.run.programs, has_ndebug_file)) +
         format_caveat("suppressed races are not fully interleaved",
                       std::ranges::count_if(report.result.programs, has_uninterleaved_race)) +
         format_caveat(kBatchCaveat, std::ranges::count_if(report.result.programs,
                                                           &ProgramResult::has_batched_atomics)) +
         restrictions;
}

}  // namespace heddle
