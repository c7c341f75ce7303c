#include "frontend/suite/program_loading.h"

#include <algorithm>

#include "base/parallel.h"
#include "base/subprocess.h"
#include "base/task_scope.h"
#include "execution/program/assertion_modes.h"
#include "execution/program/file_hashes.h"

namespace heddle {
namespace {

ScheduleSettings make_schedule_settings(const ProgramOptions& options) {
  ScheduleSettings settings;
  settings.max_step_accesses = options.max_step_accesses.value();
  settings.max_steps = options.max_steps.value();
  settings.step_cpu_limit_ms = options.step_cpu_limit_ms.value();
  settings.memory_limit_mib = options.memory_limit_mib.value();
  settings.max_output_bytes = options.max_output_bytes.value();
  settings.max_spurious_events = options.max_spurious_events.value();
  settings.max_loop_iterations = options.max_loop_iterations.value();
  settings.max_switch_step = options.max_switch_step.value_or(0);
  settings.cpu_count = options.cpu_count.value();
  settings.max_stall_ms = options.max_stall_ms.value();
  settings.memory_model = options.memory_model.value();
  settings.faults = options.faults.value();
  settings.file_system = options.file_system.value();
  settings.race_check = options.race_check.value();
  settings.leak_check = options.leak_check.value();
  settings.expects_failure = options.expects_failure.value_or(false);
  settings.skip_exit_code = options.skip_exit_code.value_or(0);
  return settings;
}

ProgramSource make_program_source(const SuiteProgram& entry, FileHashes& file_hashes) {
  const ProgramOptions& options = entry.options;
  return {.base_directory = entry.base_directory,
          .command = entry.command,
          .files = options.files,
          .environment = options.environment,
          .settings = make_schedule_settings(options),
          .suppressions_file = options.suppressions.value(),
          .allow_uninstrumented = options.allow_uninstrumented,
          .inherits_standard_input = entry.location.empty(),
          .file_hashes = &file_hashes,
          .recovery_arguments = options.recovery_arguments.value(),
          .commands = options.commands};
}

// The entries of a group differ only in what replace_command changes.
struct EntryGroup {
  ProgramOptions options;
  std::vector<size_t> indexes;
};

std::vector<EntryGroup> group_entries(const std::vector<SuiteProgram>& entries) {
  std::vector<EntryGroup> groups;
  std::map<std::pair<std::string, std::string>, std::vector<size_t>> group_indexes_by_executable;
  for (size_t index = 0; index < entries.size(); ++index) {
    const SuiteProgram& entry = entries[index];
    ProgramOptions options = entry.options;
    options.bound = options.max_switches = std::nullopt;
    std::erase_if(options.environment,
                  [](const auto& variable) { return variable.first != kSearchPathVariable; });
    std::vector<size_t>& candidates =
        group_indexes_by_executable[{entry.base_directory, entry.command.front()}];
    const auto match = std::ranges::find_if(
        candidates, [&](size_t group_index) { return groups[group_index].options == options; });
    if (match != candidates.end()) {
      groups[*match].indexes.push_back(index);
    } else {
      candidates.push_back(groups.size());
      groups.push_back({std::move(options), {index}});
    }
  }
  return groups;
}

}  // namespace

std::vector<Result<Program>> load_entries(const std::vector<SuiteProgram>& entries) {
  const std::vector<EntryGroup> groups = group_entries(entries);
  std::vector<Result<Program>> programs(entries.size(), Program());
  FileHashes file_hashes;
  run_in_parallel(groups.size(), get_available_core_count(), [&](size_t group_index) {
    std::optional<Result<Program>> shared_program;
    for (const size_t index : groups[group_index].indexes) {
      programs[index] = capture_result<Program>([&] {
        const SuiteProgram& entry = entries[index];
        if (!entry.import_error.empty()) throw Error(ErrorCode::kInvalidInput, entry.import_error);
        const ProgramSource source = make_program_source(entry, file_hashes);
        check_command(source);
        if (!shared_program) {
          shared_program = capture_result<Program>([&] {
            Program program = load_program(source);
            read_assertion_modes(program);
            return program;
          });
        }
        return replace_command(shared_program->get_value(), source);
      });
    }
  });
  return programs;
}

Program make_unloadable_program(const SuiteProgram& entry, const std::string& cause) {
  return {{.settings = make_schedule_settings(entry.options), .load_error = cause}};
}

}  // namespace heddle
