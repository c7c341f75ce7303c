// Turns a user's description of a test program into a manifest.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "execution/program/manifest.h"

namespace heddle {

class FileHashes;

inline constexpr const char* kSearchPathVariable = "LD_LIBRARY_PATH";

struct ProgramSource {
  std::filesystem::path base_directory = ".";  // Relative paths below start here.
  std::vector<std::string> command;
  std::vector<std::string> files;  // Input files or directories.
  std::map<std::string, std::string> environment;
  ScheduleSettings settings;
  std::string suppressions_file;  // In ThreadSanitizer's format; may be empty.
  // Patterns for function or library names whose invisible atomic instructions are accepted.
  std::vector<std::string> allow_uninstrumented;
  bool inherits_standard_input = false;  // Whether a native run would read that of this process.
  FileHashes* file_hashes = nullptr;     // Optional.
  std::vector<std::string> recovery_arguments;
  std::vector<std::string> commands;  // Names in PATH, or paths, beyond the default commands.
};

// A manifest and the locations of its files on this machine.
struct Program {
  Manifest manifest;
  std::map<std::string, std::filesystem::path> paths_by_hash;
  // These are set only for a submission.
  bool has_assertions = false;  // Whether a binary calls assert.
  std::string assertion_modes;  // Changes if a translation unit gains or loses NDEBUG.
  // The translation units that the wrappers have compiled, and those whose assertions NDEBUG
  // removes.
  uint32_t source_file_count = 0;
  uint32_t ndebug_file_count = 0;
};

// Resolves, checks and hashes the files of `source`. Throws kInvalidInput, with the cause and the
// remedy, if a file is missing, if the executable has no Heddle runtime, or if the program contains
// synchronization that the runtime cannot see.
Program load_program(const ProgramSource& source);

// The part of load_program that checks the arguments and the environment.
void check_command(const ProgramSource& source);

// Returns `program` with the arguments and the environment of `source`.
Program replace_command(Program program, const ProgramSource& source);

// Throws kInvalidInput if `manifest` has a load_error.
void check_loaded(const Manifest& manifest);

// Returns the program whose files are `artifact_directory`/HASH.
Program locate_program(Manifest manifest, const std::filesystem::path& artifact_directory);

}  // namespace heddle
