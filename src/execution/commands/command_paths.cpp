#include "execution/commands/command_paths.h"

#include <fmt/core.h>

#include <algorithm>

#include "execution/commands/model_client.h"

namespace heddle {
namespace {

// The libraries of ordinary commands probe for these at each start, and tolerate a failure.
constexpr std::string_view kProbedPrefixes[] = {"/etc/selinux/",
                                                "/proc/filesystems",
                                                "/proc/mounts",
                                                "/proc/self/maps",
                                                "/proc/sys/kernel/ngroups_max",
                                                "/selinux",
                                                "/sys/fs/selinux",
                                                "/usr/lib/debug/",
                                                "/usr/lib/locale/",
                                                "/usr/lib/x86_64-linux-gnu/debug/",
                                                "/usr/lib/x86_64-linux-gnu/gconv/",
                                                "/usr/lib64/gconv/",
                                                "/usr/share/locale/"};
// The directories in which a schedule has files of its own.
constexpr std::string_view kModelPrefixes[] = {"/heddle/", "/tmp/", "/var/tmp/", "/dev/", "/proc/"};

bool has_any_prefix(std::string_view path, const auto& prefixes) {
  return std::ranges::any_of(prefixes,
                             [&](std::string_view prefix) { return path.starts_with(prefix); });
}

}  // namespace

PathTarget classify_path(const Manifest& manifest, const std::string& path, bool is_executed) {
  const CommandSet& commands = manifest.commands;
  const std::filesystem::path parts(path);
  const std::string name = parts.filename();
  if (is_executed && std::ranges::count(commands.declared_names, name) != 0) {
    return {PathTarget::Kind::kCommand, name};
  }
  const bool is_shipped = std::ranges::count(commands.executables, name, &ProgramFile::name) != 0;
  const bool has_runtime = name == manifest.executable.name || path == "/proc/self/exe" ||
                           std::ranges::count(manifest.child_executable_names, name) != 0;
  const auto refuse_runtime = [&] {
    throw CommandRefusal{fmt::format(
        "the executable {}, which has the Heddle runtime (start it with exec or posix_spawn)",
        name)};
  };
  if (is_executed && has_runtime && !is_shipped) refuse_runtime();
  if (!path.starts_with('/') ||
      std::ranges::count(manifest.input_files, path, &ProgramFile::name) != 0) {
    return {};
  }
  if (has_any_prefix(path, kProbedPrefixes)) return {PathTarget::Kind::kAbsent};
  const std::string directory_name = parts.parent_path().filename();
  if ((directory_name != "bin" && directory_name != "sbin") || name.empty() ||
      has_any_prefix(path, kModelPrefixes)) {
    return {};
  }
  if (is_shipped) return {PathTarget::Kind::kCommand, name};
  if (has_runtime) refuse_runtime();
  if (commands.undeclared_names.find("/" + name + "/") != std::string::npos) {
    throw CommandRefusal{fmt::format("the undeclared command {} (name it in `commands`)", name)};
  }
  return {PathTarget::Kind::kAbsent};
}

}  // namespace heddle
