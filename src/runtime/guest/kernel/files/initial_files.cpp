#include "runtime/guest/kernel/files/initial_files.h"

#include <dirent.h>
#include <sys/auxv.h>
#include <sys/mman.h>

#include <algorithm>
#include <string>
#include <vector>

#include "runtime/guest/kernel/files/stored_file.h"
#include "runtime/host/support/system.h"

namespace heddle::runtime {
namespace {

using std::string_view_literals::operator""sv;

// The executor nests the working directory in directories of this name if input paths start with
// "..".
constexpr std::string_view kLevelName = ".heddle-level";

struct NamedText {
  std::string_view path;
  std::string_view text;
};

// A TZif file of version 1 with one type and no transitions.
constexpr std::string_view kUniversalTimeZone =
    "TZif\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0"
    "\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\1\0\0\0\4"
    "\0\0\0\0\0\0UTC\0"sv;

constexpr NamedText kSystemFiles[] = {
    {"/etc/gai.conf", ""},
    {"/etc/group", "root:x:0:\nheddle:x:1000:\n"},
    {"/etc/host.conf", "multi on\n"},
    {"/etc/hosts", "127.0.0.1 localhost heddle\n::1 ip6-localhost\n"},
    {"/etc/localtime", kUniversalTimeZone},
    {"/etc/nsswitch.conf",
     "passwd: files\ngroup: files\nhosts: files\nservices: files\nprotocols: files\n"},
    {"/etc/passwd", "root:x:0:0::/root:/bin/sh\nheddle:x:1000:1000::/tmp:/bin/sh\n"},
    {"/etc/resolv.conf", ""},
    {"/proc/self/cgroup", "0::/\n"},
    {"/proc/self/status", "Name:\theddle\nPid:\t1000\nTracerPid:\t0\n"},
    {"/proc/sys/vm/overcommit_memory", "0\n"},
    {"/sys/devices/system/cpu/online", "0-7\n"},
    {"/sys/devices/system/cpu/possible", "0-7\n"},
    {"/sys/kernel/mm/transparent_hugepage/enabled", "always [madvise] never\n"},
    {"/usr/share/zoneinfo/UTC", kUniversalTimeZone},
    {"/usr/share/zoneinfo/Etc/UTC", kUniversalTimeZone},
    {"/usr/share/zoneinfo/Universal", kUniversalTimeZone}};

constexpr NamedText kLinks[] = {{"/dev/fd", "/proc/self/fd"},
                                {"/dev/stdin", "/proc/self/fd/0"},
                                {"/dev/stdout", "/proc/self/fd/1"},
                                {"/dev/stderr", "/proc/self/fd/2"},
                                {"/proc/1000", "self"}};

constexpr std::pair<std::string_view, Device> kDevices[] = {
    {"/dev/null", Device::kNull},      {"/dev/zero", Device::kZero},
    {"/dev/full", Device::kFull},      {"/dev/random", Device::kRandom},
    {"/dev/urandom", Device::kRandom}, {"/dev/tty", Device::kNone}};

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

uint64_t next_input_address = kInputFileMemory.begin;

// Returns the directory at the absolute `path`. Adds the missing ones as system directories.
Inode& create_directories(std::string_view path) {
  if (path.empty()) return *file_system.root;
  Inode& parent = create_directories(path.substr(0, path.rfind('/')));
  const std::string_view name = path.substr(path.rfind('/') + 1);
  if (parent.find_child(name) == nullptr) {
    parent.set_child(name, create_inode(S_IFDIR | 0555));
    parent.find_child(name)->is_system_directory = true;
  }
  return *parent.find_child(name);
}

Inode& add_inode(std::string_view path, uint32_t mode) {
  Inode* inode = create_inode(mode);
  create_directories(path.substr(0, path.rfind('/')))
      .set_child(path.substr(path.rfind('/') + 1), inode);
  return *inode;
}

int64_t check_result(int64_t result) {
  if (result < 0) exit_with_error("cannot read the program's files");
  return result;
}

std::vector<std::string> list_names(int64_t descriptor) {
  std::vector<std::string> names;
  alignas(dirent64) char buffer[kPageSize];
  while (const int64_t size =
             check_result(call_kernel(SYS_getdents64, descriptor, +buffer, sizeof buffer))) {
    for (int64_t offset = 0; offset < size;) {
      const auto* entry = reinterpret_cast<dirent64*>(buffer + offset);
      if (entry->d_name != "."sv && entry->d_name != ".."sv) names.emplace_back(entry->d_name);
      offset += entry->d_reclen;
    }
  }
  std::ranges::sort(names);
  return names;
}

// Returns false if the real directory at `path` cannot be opened, or if `is_ancestor` is set and it
// is no level of the input directory.
bool import_directory(const std::string& path, Inode& directory, bool is_ancestor = false) {
  const int64_t descriptor = call_kernel(SYS_open, path.c_str(), O_RDONLY | O_DIRECTORY);
  if (descriptor < 0) return false;
  std::vector<std::string> names = list_names(descriptor);
  call_kernel(SYS_close, descriptor);
  if (is_ancestor && std::erase(names, kLevelName) == 0) return false;
  directory.mode = S_IFDIR | 0755;
  for (const std::string& name : names) {
    const std::string child_path = path + "/" + name;
    Inode* child = create_inode(S_IFREG | 0644);
    if (!import_directory(child_path, *child)) {
      const int64_t file = check_result(call_kernel(SYS_open, child_path.c_str(), O_RDONLY));
      if (const uint64_t size = check_result(call_kernel(SYS_lseek, file, 0, SEEK_END))) {
        check_result(call_kernel(SYS_mmap, next_input_address, size, PROT_READ | PROT_WRITE,
                                 MAP_PRIVATE | MAP_NORESERVE | MAP_FIXED_NOREPLACE, file, 0));
        child->content.set_input({to_pointer(next_input_address), size});
        next_input_address += align_up(size, kPageSize) + kPageSize;
      }
      call_kernel(SYS_close, file);
    }
    directory.set_child(name, child);
  }
  return true;
}

void add_system_files() {
  for (const auto& [path, text] : kSystemFiles) {
    FileContent& content = add_inode(path, S_IFREG | 0444).content;
    content.set_input({to_pointer(to_address(text.data())), text.size()});
  }
  for (const auto& [path, target] : kLinks) add_inode(path, S_IFLNK | 0777).text = target;
  for (const auto& [path, device] : kDevices) add_inode(path, S_IFCHR | 0666).device = device;
  for (const char* path : {"/dev/shm", "/var/tmp"}) create_directories(path).mode |= 01777;
  add_inode("/proc/self/exe", S_IFLNK | 0777).text = to_pointer<char>(getauxval(AT_EXECFN));
}

void open_standard_streams() {
  install_file(create_stored_file(*create_directories("/dev").find_child("null"), O_RDWR), 0);
  for (Device device : {Device::kOutput, Device::kErrorOutput}) {
    Inode* output = create_inode(S_IFIFO | 0600);
    output->device = device;
    install_file(create_stored_file(*output, O_WRONLY), 0, false);
  }
}

// glibc looks for a file of that name before it parses a rule such as "EST5EDT,M3.2.0,M11.1.0".
bool is_time_zone_rule(std::string_view path) {
  constexpr std::string_view kDirectory = "/usr/share/zoneinfo/";
  if (!path.starts_with(kDirectory)) return false;
  path.remove_prefix(kDirectory.size());
  return path == "GMT" || path.find_first_of("0123456789") < path.find('/');
}

}  // namespace

void create_initial_files(bool is_sandboxed) {
  const AddressRange arenas = kKernelArenas.get_range();
  if (call_kernel(SYS_mmap, arenas.begin, arenas.size(), PROT_READ | PROT_WRITE,
                  MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED_NOREPLACE, -1, 0) < 0) {
    exit_with_error("cannot reserve address space for files");
  }
  Inode* root = create_inode(S_IFDIR | 0555);
  root->parent = root;
  root->link_count = 1;
  root->is_system_directory = true;
  file_system.root = root;
  file_system.umask = 022;
  // One directory has both names, and getcwd returns the later one.
  file_system.working_directory = &add_inode("/tmp", S_IFDIR | 0755);
  file_system.descriptor_directory = &create_directories("/proc/self/fd");
  file_system.descriptor_directory->is_system_directory = false;
  file_system.descriptor_directory->set_child("202", file_system.working_directory);
  if (!is_sandboxed) return;

  add_system_files();
  open_standard_streams();
  if (!import_directory("/proc/self/fd/201", add_inode("/proc/self/fd/201", S_IFDIR)) ||
      !import_directory(".", *file_system.working_directory)) {
    exit_with_error("cannot list the program's files");
  }
  Inode* ancestor = file_system.descriptor_directory;
  for (std::string path = ".."; import_directory(path, *ancestor, true); path += "/..") {
    ancestor = ancestor->parent;
  }
}

void refuse_unless_absent(std::string_view path) {
  const auto is_prefix = [path](std::string_view prefix) { return path.starts_with(prefix); };
  if (std::ranges::any_of(kAbsentPrefixes, is_prefix) || is_time_zone_rule(path)) return;
  const char* remedy = "use a relative path";
  if (is_prefix("/usr/lib/locale/")) remedy = "set LOCPATH in `env`";
  if (is_prefix("/usr/share/zoneinfo/")) remedy = "set TZDIR in `env`";
  refuse_feature(begin_message("a file outside the sandbox (name it in `files` and ")
                     .append_text(remedy)
                     .append_text("): ")
                     .append_text(path));
}

bool is_unscheduled_path(const char* path) {
  static constexpr std::string_view kPrefixes[] = {"/etc/",      "/usr/",       "/sys/",
                                                   "/proc/sys/", "/dev/random", "/dev/urandom"};
  if (!is_user_address(path) || *path != '/') return false;
  return std::ranges::any_of(kPrefixes, [text = std::string_view(path)](std::string_view prefix) {
    return text.starts_with(prefix);
  });
}

}  // namespace heddle::runtime
