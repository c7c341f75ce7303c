// Where a command finds the other commands. They are not in the schedule's file system: each
// shipped one appears in every directory "bin" or "sbin" of the machine, so any PATH finds it.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "execution/program/manifest.h"

namespace heddle {

// A command's real working directory, which has the shipped files in the following two.
inline constexpr std::string_view kCommandRoot = "/proc/self/cwd/";
inline constexpr std::string_view kCommandExecutableDirectory = "bin";
inline constexpr std::string_view kCommandLibraryDirectory = "lib";

// The installed CommandSet of a program.
struct CommandImage {
  const Manifest& manifest;
  const std::filesystem::path& directory;
  const std::vector<std::filesystem::path>& readable_paths;

  std::filesystem::path get_executable_path(const std::string& name) const {
    return directory / kCommandExecutableDirectory / name;
  }
};

struct PathTarget {
  enum class Kind : uint8_t { kModel, kCommand, kAbsent };

  Kind kind = Kind::kModel;
  std::string command_name{};
};

// For execve, `is_executed` lets any path with a declared file name reach that command. Throws
// CommandRefusal if `path` names a command that was not shipped.
PathTarget classify_path(const Manifest& manifest, const std::string& path, bool is_executed);

}  // namespace heddle
