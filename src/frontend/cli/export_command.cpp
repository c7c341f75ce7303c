#include <fmt/format.h>

#include <algorithm>

#include "base/text.h"
#include "cluster/run/release.h"
#include "execution/executor/dependency_redirection.h"
#include "execution/program/input_path.h"
#include "execution/program/shared_libraries.h"
#include "frontend/cli/allowed_patterns.h"
#include "frontend/cli/command_support.h"
#include "frontend/cli/commands.h"
#include "search/schedule/fault_names.h"

namespace heddle {
namespace {

namespace fs = std::filesystem;

// Input files may lie above the working directory, so that is nested as deeply as they need.
fs::path choose_working_directory(const Manifest& manifest, const fs::path& output_directory) {
  int depth = 0;
  for (const ProgramFile& file : manifest.input_files) {
    depth = std::max(depth, count_parent_references(file.name));
  }
  fs::path directory = output_directory / "files";
  for (; depth > 0; --depth) directory /= "_";
  return directory;
}

fs::path get_exported_path(const ProgramFile& file, const fs::path& working_directory,
                           const fs::path& output_directory) {
  if (file.name.starts_with('/')) return output_directory / "root" / file.name.substr(1);
  return (working_directory / file.name).lexically_normal();
}

void write_program_files(const Program& program, const fs::path& output_directory) {
  const Manifest& manifest = program.manifest;
  const auto write_binary = [&](const ProgramFile& file, const fs::path& directory) {
    std::string bytes = read_file(program.paths_by_hash.at(file.hash));
    if (!is_system_library(file.name)) redirect_dependencies(bytes, file.name);
    fs::create_directories(directory);
    write_file_atomically(directory / file.name, bytes, 0755);
  };
  write_binary(manifest.executable, output_directory / "bin");
  for (const ProgramFile& file : manifest.libraries) write_binary(file, output_directory / "lib");
  for (const ProgramFile& file : manifest.commands.executables) {
    fs::create_directories(output_directory / "commands");
    write_file_atomically(output_directory / "commands" / file.name,
                          read_file(program.paths_by_hash.at(file.hash)), 0755);
  }
  for (const ProgramFile& file : manifest.commands.libraries) {
    if (fs::exists(output_directory / "lib" / file.name)) continue;
    write_binary(file, output_directory / "lib");
  }
  const fs::path working_directory = choose_working_directory(manifest, output_directory);
  fs::create_directories(working_directory);
  for (const ProgramFile& file : manifest.input_files) {
    const fs::path path = get_exported_path(file, working_directory, output_directory);
    fs::create_directories(S_ISDIR(file.mode) ? path : path.parent_path());
    if (S_ISREG(file.mode)) {
      write_file_atomically(path, read_file(program.paths_by_hash.at(file.hash)), 0600);
    }
  }
  // Links come after all directories, so that nothing is written through one. A directory gets its
  // permissions after its entries, because they may forbid changes.
  for (auto file = manifest.input_files.rbegin(); file != manifest.input_files.rend(); ++file) {
    const fs::path path = get_exported_path(*file, working_directory, output_directory);
    if (S_ISLNK(file->mode)) {
      fs::create_symlink(file->link_target, path);
    } else {
      fs::permissions(path, static_cast<fs::perms>(file->mode) & fs::perms::all);
    }
  }
  if (manifest.suppressions.empty()) return;
  write_file_atomically(output_directory / "suppressions",
                        fmt::format("{}\n", fmt::join(manifest.suppressions, "\n")));
}

std::string format_run_command(const Manifest& manifest, const TreeLimits& limits,
                               const fs::path& output_directory) {
  const fs::path working_directory = choose_working_directory(manifest, output_directory);
  std::string command =
      fmt::format("cd {} && heddle run", quote_shell_argument(working_directory.string()));
  const auto add_option = [&](std::string_view name, const auto& value) {
    command += " " + quote_shell_argument(fmt::format("{}={}", name, value));
  };
  const auto add_setting = [&](std::string_view name, auto member) {
    if (manifest.settings.*member != ScheduleSettings().*member) {
      add_option(name, manifest.settings.*member);
    }
  };
  add_option("--bound", limits.bound);
  if (limits.max_switches) add_option("--max-switches", *limits.max_switches);
  add_setting("--max-step-accesses", &ScheduleSettings::max_step_accesses);
  add_setting("--max-steps", &ScheduleSettings::max_steps);
  add_setting("--step-cpu-limit-ms", &ScheduleSettings::step_cpu_limit_ms);
  add_setting("--memory-limit-mib", &ScheduleSettings::memory_limit_mib);
  add_setting("--max-output-bytes", &ScheduleSettings::max_output_bytes);
  add_setting("--max-switch-step", &ScheduleSettings::max_switch_step);
  add_setting("--cpu-count", &ScheduleSettings::cpu_count);
  add_setting("--max-spurious-events", &ScheduleSettings::max_spurious_events);
  if (manifest.semantics_version >= 4) {
    add_setting("--max-loop-iterations", &ScheduleSettings::max_loop_iterations);
  }
  if (manifest.semantics_version >= 3) {  // Earlier releases lack these options.
    const uint64_t max_stall_ms = manifest.settings.max_stall_ms;
    add_option("--max-stall",
               max_stall_ms == kUnlimitedStall ? "unlimited" : fmt::format("{}ms", max_stall_ms));
    add_option("--memory-model", get_memory_model_name(manifest.settings.memory_model));
  }
  add_setting("--skip-exit-code", &ScheduleSettings::skip_exit_code);
  if (manifest.settings.expects_failure) command += " --expects-failure";
  if (manifest.settings.faults != 0) {
    add_option("--faults",
               fmt::to_string(fmt::join(list_fault_names(manifest.settings.faults), ",")));
  }
  if (manifest.settings.file_system != ScheduleSettings().file_system) {
    add_option("--file-system", get_file_system_name(manifest.settings.file_system));
  }
  for (const std::string& argument : manifest.recovery_arguments) {
    add_option("--recovery-argument", argument);
  }
  for (const std::string& name : manifest.child_executable_names) {
    add_option("--command", (output_directory / "lib" / name).string());
  }
  for (const std::string& name : manifest.commands.declared_names) {
    add_option("--command", (output_directory / "commands" / name).string());
  }
  if (!manifest.settings.race_check) command += " --no-race-check";
  if (manifest.semantics_version >= 6 && !manifest.settings.leak_check)
    command += " --no-leak-check";
  if (!manifest.suppressions.empty()) {
    add_option("--suppressions", (output_directory / "suppressions").string());
  }
  for (const std::string& pattern : derive_allowed_patterns(manifest.uninstrumented_functions)) {
    add_option("--allow-uninstrumented", pattern);
  }
  // The loader would split an absolute path at a colon or semicolon.
  add_option("--env",
             "LD_LIBRARY_PATH=" +
                 (output_directory / "lib").lexically_relative(working_directory).string());
  for (const auto& [name, value] : manifest.environment)
    add_option("--env", fmt::format("{}={}", name, value));
  for (const ProgramFile& file : manifest.input_files) {
    const std::string parent_name = fs::path(file.name).parent_path();
    if (!std::ranges::binary_search(manifest.input_files, parent_name, {}, &ProgramFile::name)) {
      const fs::path path = get_exported_path(file, working_directory, output_directory);
      add_option("--file",
                 file.name.starts_with('/') ? file.name + "=" + path.string() : file.name);
    }
  }
  command +=
      " -- " + quote_shell_argument((output_directory / "bin" / manifest.executable.name).string());
  for (const std::string& argument : manifest.arguments) {
    command += " " + quote_shell_argument(argument);
  }
  return command;
}

}  // namespace

ExitCode execute_export(const Arguments& arguments) {
  const fs::path output_directory = fs::absolute(arguments.output_directory).lexically_normal();
  if (fs::exists(output_directory) &&
      !(fs::is_directory(output_directory) && fs::is_empty(output_directory))) {
    throw Error(
        ErrorCode::kInvalidInput,
        arguments.output_directory + " exists and is not an empty directory; name a new one");
  }
  Connection connection = open_connection(arguments);
  const auto run = connection.call_client<RunInfo>(&Client::get_run, arguments.run_id);
  const ProgramSpec& spec = run.programs[find_program_index(run, arguments.program_name)];
  const TemporaryDirectory artifacts;
  const auto program =
      connection.call_client<Program>(&Client::fetch_program_files, spec, artifacts.get_path());
  check_loaded(program.manifest);
  write_program_files(program, output_directory);
  print_message(fmt::format("exported {} to {}; this command explores it{}", quote_text(spec.name),
                            arguments.output_directory,
                            run.semantics_version == kSemanticsVersion
                                ? ""
                                : " with " + describe_release(run.semantics_version)));
  print_output(format_run_command(program.manifest, spec.limits, output_directory) + "\n");
  return ExitCode::kSuccess;
}

}  // namespace heddle
