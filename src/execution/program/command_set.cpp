#include "execution/program/command_set.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>
#include <set>
#include <sstream>

#include "base/error.h"
#include "base/text.h"
#include "execution/program/elf_file.h"
#include "execution/program/input_files.h"
#include "execution/program/shared_libraries.h"

namespace heddle {
namespace {

// docs/users/processes.md has the same list.
constexpr const char* kDefaultCommandNames =
    "[ addr2line awk base64 basename bash bzip2 cat chgrp chmod chown cksum cmp comm cp csplit cut "
    "dash date dd diff dirname du echo egrep env expand expr fallocate false fgrep find flock fold "
    "grep gunzip gzip head hexdump hostname id install join link ln ls md5sum mkdir mktemp mv nl "
    "nproc numfmt od paste printenv printf pwd readlink realpath rev rm rmdir sed seq sh sha1sum "
    "sha256sum sha512sum shred shuf sleep sort split stat sum sync tac tail tar tee test timeout "
    "touch tr true truncate tsort uname uniq unlink wc which whoami xargs xz yes zcat";
constexpr const char* kSystemCommandPath = "/usr/bin:/bin";

std::vector<std::string> split_text(const std::string& text, char separator) {
  std::vector<std::string> parts;
  std::istringstream stream(text);
  for (std::string part; std::getline(stream, part, separator);) parts.push_back(part);
  return parts;
}

// The absolute directories of PATH, and those that a shell searches without it.
std::vector<std::string> list_command_directories() {
  const char* path = std::getenv("PATH");
  std::vector<std::string> directories =
      split_text(fmt::format("{}:/usr/local/sbin:/usr/local/bin:/usr/sbin:/sbin:{}",
                             path != nullptr ? path : "", kSystemCommandPath),
                 ':');
  std::erase_if(directories, [](const std::string& name) { return !name.starts_with('/'); });
  return directories;
}

// Returns an empty path if no directory has the file `name`.
std::filesystem::path find_command(const std::string& name,
                                   const std::vector<std::string>& directories) {
  for (const std::filesystem::path directory : directories) {
    std::error_code error;
    if (std::filesystem::is_regular_file(directory / name, error)) return directory / name;
  }
  return {};
}

bool is_script(const std::filesystem::path& path) {
  std::string signature(2, '\0');
  return std::ifstream(path).read(signature.data(), 2) && signature == "#!";
}

[[noreturn]] void reject_command(const std::string& name, std::string_view cause) {
  throw Error(ErrorCode::kInvalidInput,
              fmt::format("the command {} of `commands` {}", quote_text(name), cause));
}

class CommandCollector {
 public:
  CommandCollector(const ProgramSource& source, const FileAdder& add_file)
      : source_(source), add_file_(add_file) {}

  CommandSet collect_commands(const std::vector<std::filesystem::path>& declared_paths) {
    for (const std::filesystem::path& path : declared_paths) {
      if (!add_command(path)) {
        reject_command(path, "is linked statically; name a dynamically linked build of it");
      }
      if (std::ranges::count(commands_.declared_names, path.filename().string()) == 0) {
        commands_.declared_names.push_back(path.filename());
      }
    }
    for (const std::string& name : split_text(kDefaultCommandNames, ' ')) {
      const std::filesystem::path path = find_command(name, split_text(kSystemCommandPath, ':'));
      if (!path.empty() && find_file(commands_.executables, name) == nullptr) add_command(path);
    }
    std::ranges::sort(commands_.executables, {}, &ProgramFile::name);
    add_undeclared_names(list_command_directories());
    return std::move(commands_);
  }

 private:
  static const ProgramFile* find_file(const std::vector<ProgramFile>& files,
                                      std::string_view name) {
    const auto file = std::ranges::find(files, name, &ProgramFile::name);
    return file != files.end() ? &*file : nullptr;
  }

  // Returns false if the file has no dynamic loader.
  bool add_command(const std::filesystem::path& path) {
    if (!is_script(path)) {
      const ElfFile executable(path);
      if (executable.get_interpreter().empty()) return false;
      add_libraries(executable, path);
    }
    const ProgramFile file = add_file_(path.filename(), path);
    const ProgramFile* other = find_file(commands_.executables, file.name);
    if (other == nullptr) commands_.executables.push_back(file);
    if (other != nullptr && other->hash != file.hash) {
      reject_command(path, "has the file name of another one; rename one of them");
    }
    return true;
  }

  // All commands share one directory of libraries, so the loader runs only for a new name.
  void add_libraries(const ElfFile& executable, const std::filesystem::path& path) {
    const auto is_new_library = [&](const DynamicEntry& entry) {
      return !entry.needed_name.empty() &&
             find_file(commands_.libraries, entry.needed_name) == nullptr;
    };
    if (std::ranges::none_of(executable.list_dynamic_entries(), is_new_library)) return;
    const auto search_path = source_.environment.find(kSearchPathVariable);
    for (const SharedLibrary& library : list_shared_libraries(
             {path, executable.get_interpreter(), source_.base_directory,
              search_path != source_.environment.end() ? search_path->second : ""})) {
      if (find_file(commands_.libraries, library.name) != nullptr) continue;
      commands_.libraries.push_back(add_file_(library.name, library.path));
    }
  }

  void add_undeclared_names(const std::vector<std::string>& directories) {
    std::set<std::string> names;
    for (const std::string& directory : std::set(directories.begin(), directories.end())) {
      std::error_code error;
      for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
        names.insert(entry.path().filename());
      }
    }
    for (const ProgramFile& file : commands_.executables) names.erase(file.name);
    commands_.undeclared_names = "/";
    for (const std::string& name : names) commands_.undeclared_names += name + "/";
  }

  const ProgramSource& source_;
  const FileAdder& add_file_;
  CommandSet commands_;
};

}  // namespace

std::vector<std::filesystem::path> find_declared_commands(const ProgramSource& source) {
  std::vector<std::filesystem::path> paths;
  for (const std::string& text : source.commands) {
    paths.push_back(text.find('/') == std::string::npos
                        ? find_command(text, list_command_directories())
                        : source.base_directory / text);
    if (!std::filesystem::is_regular_file(paths.back())) {
      reject_command(text, "was not found; install it, or correct its name or path");
    }
  }
  return paths;
}

std::vector<std::filesystem::path> find_input_executables(const ProgramSource& source,
                                                          const std::vector<ProgramFile>& inputs) {
  std::vector<std::filesystem::path> paths;
  for (const ProgramFile& input : inputs) {
    const std::filesystem::path name = input.name;
    if (!S_ISREG(input.mode) || (input.mode & S_IXUSR) == 0 ||
        std::ranges::binary_search(inputs, name.parent_path().string(), {}, &ProgramFile::name)) {
      continue;
    }
    const std::filesystem::path path = find_input_source(source, name);
    try {
      if (path.filename() == name.filename() && !ElfFile(path).get_interpreter().empty())
        paths.push_back(path);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kInvalidInput) throw;  // Otherwise it is a script or data.
    }
  }
  return paths;
}

bool links_runtime(const std::filesystem::path& path) {
  if (is_script(path)) return false;
  const ElfFile file(path);
  return std::ranges::any_of(file.list_dynamic_entries(), [](const DynamicEntry& entry) {
    return entry.needed_name.ends_with(kRuntimeLibraryName);
  });
}

CommandSet collect_commands(const ProgramSource& source,
                            const std::vector<std::filesystem::path>& declared_paths,
                            const FileAdder& add_file) {
  return CommandCollector(source, add_file).collect_commands(declared_paths);
}

}  // namespace heddle
