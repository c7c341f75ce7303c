#include "execution/program/input_files.h"

#include <fmt/core.h>

#include <unistd.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/error.h"
#include "base/text.h"
#include "execution/program/input_path.h"
#include "runtime_api/undeclared_paths.h"

namespace heddle {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxInputFileCount = 10'000;
constexpr size_t kMaxInputEntryCount = 100'000;  // Including directories and links.

// The result has no trailing slash, and is empty for the base directory.
fs::path normalize_input_name(const fs::path& name) {
  return (name / "file").lexically_normal().parent_path();
}

// An entry of `files` that starts with a slash is "PATH" or "PATH=SOURCE". Returns the real file by
// PATH.
std::map<fs::path, fs::path> list_absolute_inputs(const ProgramSource& source) {
  std::map<fs::path, fs::path> sources_by_name;
  for (const std::string& text : source.files) {
    if (!text.starts_with('/')) continue;
    const size_t separator_index = text.find('=');
    const fs::path name = normalize_input_name(text.substr(0, separator_index));
    if (!is_valid_absolute_input_path(name)) {
      throw Error(
          ErrorCode::kInvalidInput,
          fmt::format("input file {} would replace a part of the sandbox; name another path",
                      quote_text(text)));
    }
    sources_by_name[name] = separator_index == std::string::npos
                                ? name
                                : source.base_directory / text.substr(separator_index + 1);
  }
  return sources_by_name;
}

void check_input_exists(const fs::path& path) {
  if (fs::exists(path)) return;
  throw Error(
      ErrorCode::kInvalidInput,
      fmt::format("input file {} does not exist; correct the list of files", path.string()));
}

std::set<fs::path> list_declared_names(const ProgramSource& source) {
  std::set<fs::path> names;
  for (const std::string& text : source.files) {
    if (text.starts_with('/')) continue;
    const fs::path name = normalize_input_name(text);
    if (text.empty() || !is_valid_input_path(name / "file")) {
      throw Error(ErrorCode::kInvalidInput,
                  fmt::format("input file {} is not a relative path; give its path from {}",
                              quote_text(text), fs::absolute(source.base_directory).string()));
    }
    check_input_exists(source.base_directory / name);
    names.insert(name);
  }
  return names;
}

bool has_declared_ancestor(fs::path name, const std::set<fs::path>& declared_names) {
  while (is_valid_input_path(name)) {
    name = name.parent_path();
    if (declared_names.contains(name)) return true;
  }
  return false;
}

bool is_retained_link(const fs::path& base_directory, const fs::path& name,
                      const std::set<fs::path>& declared_names) {
  const fs::path path = base_directory / name;
  if (!is_valid_input_path(name) || !fs::is_symlink(path)) return false;
  std::error_code error;
  if (!fs::exists(path, error)) return true;
  const fs::path target = normalize_input_name(name.parent_path() / fs::read_symlink(path));
  return (declared_names.contains(target) || has_declared_ancestor(target, declared_names)) &&
         fs::equivalent(path, base_directory / target, error);
}

// The local server replaces the files of its data directory while a submission reads them.
bool is_data_directory(const fs::path& path) {
  std::error_code error;
  return fs::exists(path / "server/log", error) && fs::is_directory(path / "storage/store", error);
}

void check_input_count(size_t count, size_t max_count, const char* description) {
  if (count <= max_count) return;
  throw Error(ErrorCode::kInvalidInput,
              fmt::format("there are more than {} {}; list only those that the test reads",
                          max_count, description));
}

std::string format_undeclared_path(const std::string& name, const fs::directory_entry& entry) {
  std::error_code error;
  return entry.is_directory(error) ? name + "/" : name;
}

// In a schedule, the root stands for every directory above the inputs.
void add_placeholder_paths(fs::path directory, std::set<std::string>& paths) {
  while (directory.has_relative_path()) {
    directory = directory.parent_path();
    for (const auto& entry :
         fs::directory_iterator(directory, fs::directory_options::skip_permission_denied)) {
      const std::string name = "/" / entry.path().filename();
      if (runtime_api::is_placeholder_path(name + "/")) {
        paths.insert(format_undeclared_path(name, entry));
      }
    }
  }
}

bool is_standard_input_redirected() {
  struct stat status {};
  return fstat(STDIN_FILENO, &status) == 0 &&
         (S_ISFIFO(status.st_mode) || S_ISSOCK(status.st_mode) || status.st_size > 0);
}

}  // namespace

fs::path find_input_source(const ProgramSource& source, const fs::path& name) {
  if (name.is_relative()) return source.base_directory / name;
  const std::map<fs::path, fs::path> sources_by_name = list_absolute_inputs(source);
  fs::path declared_name = name;
  while (!sources_by_name.contains(declared_name)) declared_name = declared_name.parent_path();
  const fs::path& path = sources_by_name.at(declared_name);
  return name == declared_name ? path : path / name.lexically_relative(declared_name);
}

std::vector<ProgramFile> list_input_files(const ProgramSource& source) {
  const std::set<fs::path> declared_names = list_declared_names(source);
  std::vector<fs::path> pending_names;
  for (const fs::path& name : declared_names) {
    if (!has_declared_ancestor(name, declared_names)) pending_names.push_back(name);
  }
  const std::map<fs::path, fs::path> absolute_inputs = list_absolute_inputs(source);
  for (const auto& [name, path] : absolute_inputs) {
    check_input_exists(path);
    pending_names.push_back(name);
  }
  std::vector<ProgramFile> inputs;
  size_t regular_file_count = 0;
  while (!pending_names.empty()) {
    const fs::path name = std::move(pending_names.back());
    pending_names.pop_back();
    const fs::path path = find_input_source(source, name);
    if (is_retained_link(source.base_directory, name, declared_names)) {
      inputs.push_back({name, "", S_IFLNK | ACCESSPERMS, fs::read_symlink(path)});
      continue;
    }
    const fs::file_status status = fs::status(path);
    const auto permissions = static_cast<uint32_t>(status.permissions() & fs::perms::all);
    if (fs::is_directory(status)) {
      if (name.is_absolute() || is_valid_input_path(name))
        inputs.push_back({name, "", S_IFDIR | permissions});
      for (const auto& entry : fs::directory_iterator(path)) {
        const fs::path child = name / entry.path().filename();
        const bool is_omitted =
            child.is_absolute() && (absolute_inputs.contains(child) || !entry.exists() ||
                                    !is_valid_absolute_input_path(child));
        if (!is_omitted && !is_data_directory(entry.path())) pending_names.push_back(child);
      }
    } else if (fs::is_regular_file(status)) {
      inputs.push_back({name, "", S_IFREG | permissions});
      check_input_count(++regular_file_count, kMaxInputFileCount, "input files");
    } else {
      throw Error(ErrorCode::kInvalidInput,
                  fmt::format("input file {} is not a regular file; correct the list of files",
                              path.string()));
    }
    check_input_count(inputs.size() + pending_names.size(), kMaxInputEntryCount,
                      "input files, directories and links");
  }
  std::ranges::sort(inputs, {}, &ProgramFile::name);
  return inputs;
}

std::vector<std::string> list_undeclared_paths(const ProgramSource& source,
                                               const std::vector<ProgramFile>& inputs) {
  std::set<std::string> directory_names{""};
  for (const ProgramFile& input : inputs) {
    if (input.name.starts_with('/')) continue;
    for (fs::path name = fs::path(input.name).parent_path(); directory_names.insert(name).second;) {
      name = name.parent_path();
    }
  }
  std::set<std::string> paths;
  for (const std::string& directory_name : directory_names) {
    for (const auto& entry :
         fs::directory_iterator(source.base_directory / directory_name,
                                fs::directory_options::skip_permission_denied)) {
      const std::string name = directory_name / entry.path().filename();
      if (!directory_names.contains(name) &&
          !std::ranges::binary_search(inputs, name, {}, &ProgramFile::name) &&
          !is_data_directory(entry.path())) {
        paths.insert(format_undeclared_path(name, entry));
      }
    }
  }
  const fs::path base_directory = fs::canonical(source.base_directory);
  add_placeholder_paths(base_directory, paths);
  // A schedule's /tmp starts empty, so an absolute path into a project there would just be absent.
  if (base_directory.native().starts_with("/tmp/"))
    paths.insert("/tmp" / *std::next(base_directory.begin(), 2) / "");
  if (source.inherits_standard_input && is_standard_input_redirected()) {
    paths.emplace(runtime_api::kStandardInputPath);
  }
  return {paths.begin(), paths.end()};
}

}  // namespace heddle
