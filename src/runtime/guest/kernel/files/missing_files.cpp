#include "runtime/guest/kernel/files/missing_files.h"

#include <algorithm>

#include "runtime/guest/host_calls.h"
#include "runtime/guest/kernel/core/call_table.h"
#include "runtime/guest/kernel/modelled_calls.h"
#include "runtime/guest/state.h"
#include "runtime_api/undeclared_paths.h"

namespace heddle::runtime {
namespace {

// Libraries probe for these and tolerate a failure.
constexpr std::string_view kAbsentPrefixes[] = {"/usr/share/locale",
                                                "/usr/lib/locale/locale-archive",
                                                "/usr/share/zoneinfo/posixrules",
                                                "/usr/lib/ssl/openssl.cnf",
                                                "/var/run/nscd/",
                                                "/dev/log",
                                                "/proc/sys/crypto/",
                                                "/proc/version_signature",
                                                "/sys/fs/cgroup/",
                                                "/sys/devices/system/cpu/cpu0/cpufreq/",
                                                "/sys/devices/system/cpu/cpu0/tsc_freq_khz"};

// glibc looks for a file of that name before it parses a rule such as "EST5EDT,M3.2.0,M11.1.0".
bool is_time_zone_rule(std::string_view path) {
  constexpr std::string_view kDirectory = "/usr/share/zoneinfo/";
  if (!path.starts_with(kDirectory)) return false;
  path.remove_prefix(kDirectory.size());
  return path == "GMT" || path.find_first_of("0123456789") < path.find('/');
}

// Before a death test, GoogleTest reads the number of threads from it, only to print a warning.
bool is_framework_probe(std::string_view path) {
  return guest_configuration.failure_formats != 0 && path.starts_with("/proc/1") &&
         path.ends_with("/stat");
}

// The links of a process under /proc lead to ordinary files, such as those beside the executable.
bool is_optional_kernel_file(const Inode& directory, std::string_view path) {
  const Inode* top = &directory;
  for (; top->parent != file_system.root; top = top->parent) {
    if (top == process_files.descriptor_directory) return false;
  }
  if (top == file_system.root || (top->text != "sys" && top->text != "proc" && top->text != "dev"))
    return false;
  for (size_t begin = 0, end = 0; top->text == "proc" && begin < path.size(); begin = end + 1) {
    end = std::min(path.find('/', begin), path.size());
    const std::string_view name = path.substr(begin, end - begin);
    if (name == "cwd" || name == "root" || name == "exe" || name == "fd") return false;
  }
  return true;
}

// Returns the undeclared entries of `directory` whose hash is at least `hash`.
std::span<const UndeclaredEntry> query_undeclared_entries(const Inode& directory, uint64_t hash,
                                                          uint64_t name_mask) {
  if (!directory.may_have_undeclared_entries) return {};
  call_service(Service::kReportPathQuery, nullptr, name_mask);
  const auto find_bound = [](uint64_t directory_number, uint64_t min_hash) {
    return std::ranges::lower_bound(file_system.undeclared_entries,
                                    std::pair(directory_number, min_hash), {},
                                    &UndeclaredEntry::key);
  };
  return {find_bound(directory.get_number(), hash), find_bound(directory.get_number() + 1, 0)};
}

const UndeclaredEntry* find_undeclared_entry(const Inode& directory, std::string_view name) {
  if (directory.find_entry(name) != nullptr) return nullptr;
  const std::span entries =
      query_undeclared_entries(directory, hash_name(name), runtime_api::get_name_mask(name));
  return !entries.empty() && entries.front().name == name ? entries.data() : nullptr;
}

void refuse_if_executed(std::string_view path) {
  if (get_kernel_thread().call_name != find_modelled_call(SYS_execve)->name) return;
  refuse_feature(begin_message("exec of an undeclared executable (if the wrappers have built it, "
                               "name it in `commands`; run any other with system or popen): ")
                     .append_text(path));
}

}  // namespace

void refuse_unless_absent(const Inode& directory, std::string_view path) {
  // Leading ".." components have led to the root.
  std::string_view absolute_path = path;
  while (absolute_path.starts_with("../../")) absolute_path.remove_prefix(3);
  if (absolute_path.starts_with("../")) absolute_path.remove_prefix(2);
  const auto is_prefix = [&](std::string_view prefix) { return absolute_path.starts_with(prefix); };
  if (std::ranges::any_of(kAbsentPrefixes, is_prefix) ||
      runtime_api::is_placeholder_path(absolute_path) || is_time_zone_rule(path) ||
      is_framework_probe(absolute_path)) {
    return;
  }
  if (is_optional_kernel_file(directory, absolute_path)) {
    call_service(Service::kReportAbsentPath, absolute_path.data(), absolute_path.size());
    return;
  }
  refuse_if_executed(path);
  refuse_feature(
      begin_message("a file outside the sandbox (name it in `files`): ").append_text(path));
}

void report_absent_project_path(const Inode& directory, std::string_view name,
                                std::string_view path) {
  if (directory.may_have_undeclared_entries || (directory.mode & S_ISVTX) == 0 ||
      directory.find_entry(name) != nullptr ||
      !std::ranges::binary_search(file_system.undeclared_entries,
                                  std::pair(directory.get_number(), hash_name(name)), {},
                                  &UndeclaredEntry::key)) {
    return;
  }
  call_service(Service::kReportPathQuery, nullptr, runtime_api::get_name_mask(name));
  call_service(Service::kReportAbsentPath, path.data(), path.size());
}

bool is_undeclared_entry(const Inode& directory, std::string_view name) {
  return find_undeclared_entry(directory, name) != nullptr;
}

bool is_undeclared_file(const Inode& directory, std::string_view name) {
  const UndeclaredEntry* entry = find_undeclared_entry(directory, name);
  return entry != nullptr && entry->type == S_IFREG;
}

const UndeclaredEntry* find_next_undeclared_entry(const Inode& directory, uint64_t hash) {
  for (const UndeclaredEntry& entry : query_undeclared_entries(directory, hash, UINT64_MAX)) {
    if (directory.find_entry(entry.name) == nullptr) return &entry;
  }
  return nullptr;
}

void check_standard_input(const Inode& inode) {
  if (&inode != process_files.standard_input) return;
  call_service(Service::kReportPathQuery, nullptr,
               runtime_api::get_name_mask(runtime_api::kStandardInputPath));
  if (!process_files.has_undeclared_standard_input) return;
  refuse_feature(
      "using a redirected standard input (read the data from an input file, or redirect it from "
      "/dev/null)");
}

void refuse_undeclared_path(std::string_view path) {
  refuse_if_executed(path);
  refuse_feature(begin_message("an undeclared file (name it in `files`, or remove it if an earlier "
                               "run has left it): ")
                     .append_text(path));
}

}  // namespace heddle::runtime
