#include "runtime/guest/kernel/files/missing_files.h"

#include <algorithm>

#include "runtime/host/support/hash.h"

namespace heddle::runtime {
namespace {

// Libraries probe for the first group and tolerate a failure. Tests of error handling use the
// second.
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
                                                "/sys/devices/system/cpu/cpu0/tsc_freq_khz",
                                                "/non",
                                                "/not",
                                                "/no/",
                                                "/no_",
                                                "/no-",
                                                "/nosuch",
                                                "/does",
                                                "/invalid",
                                                "/missing",
                                                "/bogus",
                                                "/bad",
                                                "/fake",
                                                "/foo",
                                                "/path/",
                                                "/this"};

// glibc looks for a file of that name before it parses a rule such as "EST5EDT,M3.2.0,M11.1.0".
bool is_time_zone_rule(std::string_view path) {
  constexpr std::string_view kDirectory = "/usr/share/zoneinfo/";
  if (!path.starts_with(kDirectory)) return false;
  path.remove_prefix(kDirectory.size());
  return path == "GMT" || path.find_first_of("0123456789") < path.find('/');
}

bool is_undeclared(const Inode& directory, std::string_view name, bool is_directory) {
  return std::ranges::binary_search(file_system.undeclared_entry_hashes,
                                    hash_entry(directory, name, is_directory)) &&
         directory.find_entry(name) == nullptr;
}

}  // namespace

void refuse_unless_absent(std::string_view path) {
  // Leading ".." components have led to the root.
  std::string_view absolute_path = path;
  while (absolute_path.starts_with("../../")) absolute_path.remove_prefix(3);
  if (absolute_path.starts_with("../")) absolute_path.remove_prefix(2);
  const auto is_prefix = [&](std::string_view prefix) { return absolute_path.starts_with(prefix); };
  if (std::ranges::any_of(kAbsentPrefixes, is_prefix) || is_time_zone_rule(path)) return;
  const char* remedy = path.starts_with('/') ? " and use a relative path" : "";
  if (is_prefix("/usr/lib/locale/")) remedy = " and set LOCPATH in `env`";
  if (is_prefix("/usr/share/zoneinfo/")) remedy = " and set TZDIR in `env`";
  refuse_feature(begin_message("a file outside the sandbox (name it in `files`")
                     .append_text(remedy)
                     .append_text("): ")
                     .append_text(path));
}

uint64_t hash_entry(const Inode& directory, std::string_view name, bool is_directory) {
  return hash_bytes(name.data(), name.size(), 2 * directory.get_number() + (is_directory ? 1 : 0));
}

bool is_undeclared_entry(const Inode& directory, std::string_view name) {
  return is_undeclared(directory, name, false) || is_undeclared(directory, name, true);
}

bool is_undeclared_file(const Inode& directory, std::string_view name) {
  return is_undeclared(directory, name, false);
}

void refuse_undeclared_path(std::string_view path) {
  refuse_feature(begin_message("an undeclared file (name it in `files`, or remove it if an earlier "
                               "run has left it): ")
                     .append_text(path));
}

}  // namespace heddle::runtime
