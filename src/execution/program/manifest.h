// Everything that determines a program's schedules and outcomes. Files are named by content hash.
#pragma once

#include <sys/stat.h>

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "runtime_api/accepted_code.h"
#include "runtime_api/faults.h"
#include "search/schedule/settings.h"

namespace heddle {

inline constexpr std::string_view kRuntimeLibraryName = "libheddle_runtime.so";
inline constexpr std::string_view kLoaderName = "ld.so";

// Only an input file can be a directory or a symbolic link. Those have no hash.
struct ProgramFile {
  static constexpr uint32_t kDefaultMode = S_IFREG | 0644;

  std::string name;  // A file name; for an input file, a path relative to the working directory.
  std::string hash;  // The SHA-256 hash of the content, in hexadecimal.
  uint32_t mode = kDefaultMode;  // The type and the permissions, as in st_mode.
  std::string link_target{};

  bool operator==(const ProgramFile&) const = default;
};

// The uninstrumented code of one binary, through which the threads of a schedule must not
// communicate.
struct MonitoredCode {
  std::string library_name;  // Empty for the executable.
  std::string description;   // Such as "crc32 in libz.so.1".
  // The begin and end of each range of code, as ascending addresses in the file.
  std::vector<uint64_t> boundaries;

  bool operator==(const MonitoredCode&) const = default;
};

// What `system` and `popen` can run. Empty unless the program imports one of them or declares a
// command.
struct CommandSet {
  std::vector<ProgramFile> executables;  // ELF files and scripts, sorted by name.
  std::vector<ProgramFile> libraries;    // Those of the executables, and the loader as kLoaderName.
  std::vector<std::string> declared_names;  // The executables that the user has named.
  // The other commands of the submitting machine, each between two slashes. As with
  // Manifest::undeclared_paths, a schedule that looks for one is refused.
  std::string undeclared_names;

  bool operator==(const CommandSet&) const = default;
};

struct Manifest {
  ProgramFile executable;
  std::vector<ProgramFile> libraries;  // All shared libraries, and the loader as kLoaderName.
  std::vector<ProgramFile> input_files;
  // What exists beside the input files at submission, but is no input. A schedule that looks for
  // one of these paths is refused, because ENOENT would look like a bug of the program.
  std::vector<std::string> undeclared_paths;
  std::vector<std::string> arguments;  // Without argv[0].
  std::map<std::string, std::string> environment;
  ScheduleSettings settings;
  std::vector<std::string> suppressions;  // Rules such as "race:Queue::get_size".
  // The uninstrumented code that is not monitored, because the user's allow list matched it or
  // because its binary does not identify it. Reports list it.
  std::vector<std::string> uninstrumented_functions;
  std::vector<MonitoredCode> monitored_code;
  std::vector<runtime_api::AcceptedCode> accepted_code;  // It follows from the files and the rules.
  uint32_t semantics_version = kSemanticsVersion;  // Of the release that submitted the program.
  // Of a passing run of the root at submission, or 0. No record depends on it.
  uint64_t root_fingerprint = 0;
  // If set, the program has no files, and its root is blocked with this cause.
  std::string load_error;
  // They replace `arguments` after a crash or a power loss. Empty without those faults.
  std::vector<std::string> recovery_arguments;
  std::vector<runtime_api::CodeRanges> fault_free_code;  // What the fault: rules match.
  CommandSet commands;
  // The members of `libraries` that are executables; see runtime_api/child_executables.h.
  std::vector<std::string> child_executable_names;

  bool operator==(const Manifest&) const = default;
};

// The encoding is canonical and includes the format and semantics versions.
std::string encode_manifest(const Manifest& manifest);

// Throws kCorruptData for malformed bytes or unsafe file names, kInvalidInput for a later version.
Manifest decode_manifest(std::string_view bytes);

// The cases of a binary share one stored manifest, and each has a patch with its arguments, its
// environment and its root_fingerprint. The first function moves those from `manifest` to the
// patch. The second moves them back, and throws kCorruptData.
std::string extract_manifest_patch(Manifest& manifest);
Manifest apply_manifest_patch(Manifest manifest, std::string_view patch);

// Returns the SHA-256 hash of the encoded manifest without its root_fingerprint and its undeclared
// paths and commands. Those change with unrelated files, and affect only whether a schedule is
// refused.
std::string compute_program_identity(Manifest manifest);

// Returns a short hash of what decides how much of the program's code runs and is checked, apart
// from the settings: the arguments, the environment, the input files, the monitored code,
// Program::assertion_modes and, if no race check shows their effect, the suppressions.
std::string compute_configuration_id(const Manifest& manifest, const std::string& assertion_modes);

// Returns the distinct hashes of the executable, the libraries, the input files and the commands.
std::vector<std::string> list_file_hashes(const Manifest& manifest);

}  // namespace heddle
