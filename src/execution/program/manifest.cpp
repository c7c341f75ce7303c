#include "execution/program/manifest.h"

#include <fmt/core.h>

#include <set>

#include "base/error.h"
#include "base/hash.h"
#include "base/text.h"
#include "execution/program/input_path.h"
#include "proto/program.pb.h"

namespace heddle {
namespace {

constexpr uint32_t kManifestFormatVersion = 1;

void encode_file(const ProgramFile& file, v1::ProgramManifest::File& message) {
  message.set_name(file.name);
  message.set_hash(file.hash);
  if (file.mode != ProgramFile::kDefaultMode) message.set_mode(file.mode);
  message.set_link_target(file.link_target);
}

using BoundaryField = google::protobuf::RepeatedField<uint64_t>;

void store_boundaries(const std::vector<uint64_t>& boundaries, BoundaryField& field) {
  field.Add(boundaries.begin(), boundaries.end());
}

std::vector<uint64_t> load_boundaries(const BoundaryField& field) {
  return {field.begin(), field.end()};
}

bool is_valid_binary(const ProgramFile& file) {
  return is_valid_input_path(file.name) && file.name.find('/') == std::string::npos &&
         is_content_hash(file.hash);
}

bool is_valid_input_file(const ProgramFile& file) {
  const uint32_t type = file.mode & ~ACCESSPERMS;
  if (!is_valid_input_path(file.name) &&
      (type == S_IFLNK || !is_valid_absolute_input_path(file.name)))
    return false;
  if (type == S_IFREG) return is_content_hash(file.hash);
  return type == S_IFDIR || (type == S_IFLNK && !file.link_target.empty());
}

ProgramFile decode_file(const v1::ProgramManifest::File& message,
                        bool (*is_valid)(const ProgramFile&)) {
  ProgramFile file{message.name(), message.hash(),
                   message.mode() != 0 ? message.mode() : ProgramFile::kDefaultMode,
                   message.link_target()};
  if (!is_valid(file)) {
    throw Error(ErrorCode::kCorruptData,
                fmt::format("file {} in the program manifest has an invalid name, hash or mode",
                            quote_text(message.name())));
  }
  return file;
}

void encode_command(const Manifest& manifest, v1::ProgramManifest& message) {
  for (const auto& argument : manifest.arguments) message.add_arguments(argument);
  for (const auto& [name, value] : manifest.environment) {
    auto& variable = *message.add_environment();
    variable.set_name(name);
    variable.set_value(value);
  }
  message.set_root_fingerprint(manifest.root_fingerprint);
}

void decode_command(const v1::ProgramManifest& message, Manifest& manifest) {
  manifest.arguments.assign(message.arguments().begin(), message.arguments().end());
  for (const auto& variable : message.environment()) {
    manifest.environment[variable.name()] = variable.value();
  }
  manifest.root_fingerprint = message.root_fingerprint();
}

}  // namespace

std::string encode_manifest(const Manifest& manifest) {
  v1::ProgramManifest message;
  message.set_format_version(kManifestFormatVersion);
  message.set_semantics_version(manifest.semantics_version);
  message.set_load_error(manifest.load_error);
  encode_file(manifest.executable, *message.mutable_executable());
  for (const auto& file : manifest.libraries) encode_file(file, *message.add_libraries());
  for (const auto& file : manifest.input_files) encode_file(file, *message.add_input_files());
  for (const auto& path : manifest.undeclared_paths) message.add_undeclared_paths(path);
  encode_command(manifest, message);
  for (const auto& rule : manifest.suppressions) message.add_suppressions(rule);
  for (const auto& name : manifest.uninstrumented_functions) {
    message.add_uninstrumented_functions(name);
  }
  for (const MonitoredCode& code : manifest.monitored_code) {
    auto& entry = *message.add_monitored_code();
    entry.set_library_name(code.library_name);
    entry.set_description(code.description);
    store_boundaries(code.boundaries, *entry.mutable_boundaries());
  }
  for (const runtime_api::AcceptedCode& code : manifest.accepted_code) {
    auto& entry = *message.add_accepted_code();
    entry.set_library_name(code.library_name);
    store_boundaries(code.stack_boundaries, *entry.mutable_stack_boundaries());
    store_boundaries(code.top_boundaries, *entry.mutable_top_boundaries());
    store_boundaries(code.unsanitized_boundaries, *entry.mutable_unsanitized_boundaries());
    store_boundaries(code.variable_boundaries, *entry.mutable_variable_boundaries());
  }
  for (const runtime_api::CodeRanges& code : manifest.fault_free_code) {
    auto& entry = *message.add_fault_free_code();
    entry.set_library_name(code.library_name);
    store_boundaries(code.boundaries, *entry.mutable_boundaries());
  }
  for (const auto& argument : manifest.recovery_arguments) message.add_recovery_arguments(argument);
  const CommandSet& commands = manifest.commands;
  for (const auto& file : commands.executables) encode_file(file, *message.add_commands());
  for (const auto& file : commands.libraries) encode_file(file, *message.add_command_libraries());
  for (const auto& name : commands.declared_names) message.add_declared_commands(name);
  message.set_undeclared_commands(commands.undeclared_names);
  for (const auto& name : manifest.child_executable_names) message.add_child_executables(name);

  // The binding stops compiling when ScheduleSettings gains a field that the identity would omit.
  const auto& [max_step_accesses, max_stall_ms, max_steps, step_cpu_limit_ms, memory_limit_mib,
               max_output_bytes, max_spurious_events, max_loop_iterations, max_switch_step,
               cpu_count, faults, race_check, memory_model, file_system, expects_failure,
               skip_exit_code, leak_check] = manifest.settings;
  message.set_max_step_accesses(max_step_accesses);
  message.set_max_stall_ms(max_stall_ms);
  message.set_max_steps(max_steps);
  message.set_step_cpu_limit_ms(step_cpu_limit_ms);
  message.set_memory_limit_mib(memory_limit_mib);
  message.set_max_output_bytes(max_output_bytes);
  message.set_max_spurious_events(max_spurious_events);
  message.set_max_loop_iterations(max_loop_iterations);
  message.set_max_switch_step(max_switch_step);
  if (cpu_count != kDefaultCpuCount) message.set_cpu_count(cpu_count);
  message.set_faults(faults);
  message.set_leak_check(leak_check);
  message.set_race_check(race_check);
  message.set_expects_failure(expects_failure);
  message.set_skip_exit_code(skip_exit_code);
  message.set_memory_model(static_cast<uint32_t>(memory_model));
  message.set_file_system(static_cast<uint32_t>(file_system));
  return message.SerializeAsString();
}

Manifest decode_manifest(std::string_view bytes) {
  v1::ProgramManifest message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    throw Error(ErrorCode::kCorruptData, "the program manifest is malformed");
  }
  if (message.format_version() != kManifestFormatVersion ||
      message.semantics_version() > kSemanticsVersion) {
    throw Error(
        ErrorCode::kInvalidInput,
        fmt::format("the program manifest has format version {} and semantics version {}, "
                    "expected {} and at most {}; use the Heddle release that submitted the run",
                    message.format_version(), message.semantics_version(), kManifestFormatVersion,
                    kSemanticsVersion));
  }

  Manifest manifest;
  manifest.semantics_version = message.semantics_version();
  manifest.load_error = message.load_error();
  if (manifest.load_error.empty()) {
    manifest.executable = decode_file(message.executable(), is_valid_binary);
  }
  for (const auto& file : message.libraries()) {
    manifest.libraries.push_back(decode_file(file, is_valid_binary));
  }
  for (const auto& file : message.input_files()) {
    manifest.input_files.push_back(decode_file(file, is_valid_input_file));
  }
  manifest.undeclared_paths.assign(message.undeclared_paths().begin(),
                                   message.undeclared_paths().end());
  decode_command(message, manifest);
  manifest.suppressions.assign(message.suppressions().begin(), message.suppressions().end());
  manifest.uninstrumented_functions.assign(message.uninstrumented_functions().begin(),
                                           message.uninstrumented_functions().end());
  for (const auto& code : message.monitored_code()) {
    manifest.monitored_code.push_back(
        {code.library_name(), code.description(), load_boundaries(code.boundaries())});
  }
  for (const auto& code : message.accepted_code()) {
    manifest.accepted_code.push_back({code.library_name(), load_boundaries(code.stack_boundaries()),
                                      load_boundaries(code.top_boundaries()),
                                      load_boundaries(code.unsanitized_boundaries()),
                                      load_boundaries(code.variable_boundaries())});
  }
  for (const auto& code : message.fault_free_code()) {
    manifest.fault_free_code.push_back({code.library_name(), load_boundaries(code.boundaries())});
  }
  manifest.recovery_arguments.assign(message.recovery_arguments().begin(),
                                     message.recovery_arguments().end());
  CommandSet& commands = manifest.commands;
  for (const auto& file : message.commands()) {
    commands.executables.push_back(decode_file(file, is_valid_binary));
  }
  for (const auto& file : message.command_libraries()) {
    commands.libraries.push_back(decode_file(file, is_valid_binary));
  }
  commands.declared_names.assign(message.declared_commands().begin(),
                                 message.declared_commands().end());
  commands.undeclared_names = message.undeclared_commands();
  manifest.child_executable_names.assign(message.child_executables().begin(),
                                         message.child_executables().end());
  manifest.settings = {
      .max_step_accesses = message.max_step_accesses(),
      .max_stall_ms = message.max_stall_ms(),
      .max_steps = message.max_steps(),
      .step_cpu_limit_ms = message.step_cpu_limit_ms(),
      .memory_limit_mib = message.memory_limit_mib(),
      .max_output_bytes = message.max_output_bytes(),
      .max_spurious_events = message.max_spurious_events(),
      .max_loop_iterations = message.max_loop_iterations(),
      .max_switch_step = message.max_switch_step(),
      .cpu_count = message.cpu_count() != 0 ? message.cpu_count() : kDefaultCpuCount,
      .faults = message.faults(),
      .race_check = message.race_check(),
      .memory_model = static_cast<MemoryModel>(message.memory_model()),
      .file_system = static_cast<FileSystemModel>(message.file_system()),
      .expects_failure = message.expects_failure(),
      .skip_exit_code = message.skip_exit_code(),
      .leak_check = message.leak_check()};
  return manifest;
}

std::string extract_manifest_patch(Manifest& manifest) {
  v1::ProgramManifest message;
  encode_command(manifest, message);
  manifest.arguments.clear();
  manifest.environment.clear();
  manifest.root_fingerprint = 0;
  return message.SerializeAsString();
}

Manifest apply_manifest_patch(Manifest manifest, std::string_view patch) {
  v1::ProgramManifest message;
  if (!message.ParseFromArray(patch.data(), static_cast<int>(patch.size()))) {
    throw Error(ErrorCode::kCorruptData, "the patch of the program manifest is malformed");
  }
  if (!patch.empty()) decode_command(message, manifest);
  return manifest;
}

std::string compute_program_identity(Manifest manifest) {
  manifest.undeclared_paths.clear();
  manifest.commands.undeclared_names.clear();
  manifest.root_fingerprint = 0;
  return compute_content_hash(encode_manifest(manifest));
}

std::string compute_configuration_id(const Manifest& manifest, const std::string& assertion_modes) {
  constexpr size_t kIdLength = 12;
  // The ID is compared only between runs of equal rules.
  Manifest configuration{.input_files = manifest.input_files,
                         .arguments = manifest.arguments,
                         .environment = manifest.environment,
                         .monitored_code = manifest.monitored_code,
                         .recovery_arguments = manifest.recovery_arguments,
                         .fault_free_code = manifest.fault_free_code};
  if (!manifest.settings.race_check) configuration.suppressions = manifest.suppressions;
  for (MonitoredCode& code : configuration.monitored_code) code.boundaries.clear();
  for (runtime_api::CodeRanges& code : configuration.fault_free_code) code.boundaries.clear();
  return compute_content_hash(encode_manifest(configuration) + assertion_modes)
      .substr(0, kIdLength);
}

std::vector<std::string> list_file_hashes(const Manifest& manifest) {
  if (!manifest.load_error.empty()) return {};
  std::set<std::string> hashes = {manifest.executable.hash};
  for (const auto* files :
       {&manifest.libraries, &manifest.commands.executables, &manifest.commands.libraries}) {
    for (const auto& file : *files) hashes.insert(file.hash);
  }
  for (const auto& file : manifest.input_files) {
    if (S_ISREG(file.mode)) hashes.insert(file.hash);
  }
  return {hashes.begin(), hashes.end()};
}

}  // namespace heddle
