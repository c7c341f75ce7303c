#include "runtime/guest/kernel/files/initial_files.h"

#include <dirent.h>
#include <sys/auxv.h>
#include <sys/mman.h>

#include <algorithm>
#include <string>
#include <vector>

#include "runtime/guest/kernel/core/call_table.h"
#include "runtime/guest/kernel/files/missing_files.h"
#include "runtime/guest/kernel/files/stored_file.h"
#include "runtime/guest/state.h"
#include "runtime/host/support/system.h"
#include "runtime_api/messages.h"
#include "runtime_api/undeclared_paths.h"

namespace heddle::runtime {
namespace {

using std::string_view_literals::operator""sv;

// The working directory is kInputRoot, followed by kLevelSuffix for each ".." in an input path.
constexpr std::string_view kInputRoot = "/heddle";
constexpr std::string_view kLevelSuffix = "/.heddle-level";

// A smaller file is copied for each mapping.
constexpr uint64_t kMinSizeForViews = 256 * 1024;
// The kernel limits the number of mappings of a process.
constexpr uint32_t kMaxFileCountWithViews = 256;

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
    {"/etc/services",
     "echo 7/tcp\necho 7/udp\nftp 21/tcp\nssh 22/tcp\ntelnet 23/tcp\nsmtp 25/tcp mail\n"
     "domain 53/tcp\ndomain 53/udp\ntftp 69/udp\nhttp 80/tcp www\npop3 110/tcp\nntp 123/udp\n"
     "imap2 143/tcp imap\nhttps 443/tcp\nhttps 443/udp\n"},
    {"/proc/self/cgroup", "0::/\n"},
    {"/proc/self/status", "Name:\theddle\nPid:\t1000\nTracerPid:\t0\n"},
    {"/proc/sys/vm/overcommit_memory", "0\n"},
    {"/sys/kernel/mm/transparent_hugepage/enabled", "always [madvise] never\n"},
    {"/usr/share/zoneinfo/UTC", kUniversalTimeZone},
    {"/usr/share/zoneinfo/Etc/UTC", kUniversalTimeZone},
    {"/usr/share/zoneinfo/Universal", kUniversalTimeZone}};

constexpr NamedText kLinks[] = {{"/dev/fd", "/proc/self/fd"},
                                {"/dev/stdin", "/proc/self/fd/0"},
                                {"/dev/stdout", "/proc/self/fd/1"},
                                {"/dev/stderr", "/proc/self/fd/2"}};

constexpr std::pair<std::string_view, Device> kDevices[] = {
    {"/dev/null", Device::kNull},      {"/dev/zero", Device::kZero},
    {"/dev/full", Device::kFull},      {"/dev/random", Device::kRandom},
    {"/dev/urandom", Device::kRandom}, {"/dev/tty", Device::kNone}};

uint64_t next_input_address = kInputFileMemory.begin;

bool has_unscheduled_prefix(std::string_view path) {
  static constexpr std::string_view kPrefixes[] = {"/etc/",      "/usr/",       "/sys/",
                                                   "/proc/sys/", "/dev/random", "/dev/urandom"};
  return std::ranges::any_of(kPrefixes,
                             [&](std::string_view prefix) { return path.starts_with(prefix); });
}

// Returns the directory at the absolute `path`. Adds the missing ones, as system directories
// unless they are in kInputRoot.
Inode& create_directories(std::string_view path) {
  if (path.empty()) return *file_system.root;
  Inode& parent = create_directories(path.substr(0, path.rfind('/')));
  const std::string_view name = path.substr(path.rfind('/') + 1);
  if (parent.find_child(name) == nullptr) {
    const bool is_input = path.starts_with(kInputRoot);
    parent.set_child(name, create_inode(S_IFDIR | (is_input ? 0755 : 0555)));
    parent.find_child(name)->is_system_directory = !is_input;
    parent.find_child(name)->may_have_undeclared_entries = is_input;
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

// Maps the next `size` bytes of kInputFileMemory, to `descriptor` unless that is -1.
uint8_t* map_input_memory(uint64_t size, int64_t descriptor) {
  const int flags =
      MAP_PRIVATE | MAP_NORESERVE | MAP_FIXED_NOREPLACE | (descriptor < 0 ? MAP_ANONYMOUS : 0);
  const uint64_t address =
      std::exchange(next_input_address, next_input_address + FileContent::get_view_stride(size));
  return to_pointer(check_result(
      call_kernel(SYS_mmap, address, size, PROT_READ | PROT_WRITE, flags, descriptor, 0)));
}

// Gives `content` the bytes of the real file at `path`. Returns whether it has views.
bool import_content(const std::string& path, FileContent& content, bool may_have_views) {
  const int64_t descriptor = check_result(call_kernel(SYS_open, path.c_str(), O_RDONLY));
  const uint64_t size = check_result(call_kernel(SYS_lseek, descriptor, 0, SEEK_END));
  const bool has_views = may_have_views && size >= kMinSizeForViews;
  if (size != 0) content.set_input({map_input_memory(size, descriptor), size}, has_views);
  for (uint32_t index = 0; has_views && index < FileContent::kViewCount; ++index) {
    map_input_memory(size, descriptor);
  }
  call_kernel(SYS_close, descriptor);
  return has_views;
}

// Copies the real file or directory at the absolute `path` to the same path of the model.
void import_binaries(const std::string& path) {
  const int64_t descriptor = call_kernel(SYS_open, path.c_str(), O_RDONLY | O_DIRECTORY);
  Inode& inode = add_inode(path, (descriptor < 0 ? S_IFREG : S_IFDIR) | 0755);
  inode.storage = Storage::kSystem;
  if (descriptor < 0) {
    import_content(path, inode.content, false);
    return;
  }
  // The real executable has other files beside it. The loader probes for absent libraries.
  inode.is_system_directory = !path.ends_with("/lib");
  const std::string prefix = path + "/";
  for (const std::string& name : list_names(descriptor)) import_binaries(prefix + name);
  call_kernel(SYS_close, descriptor);
}

// Removes the leading ".." components of `path`, and returns their number.
size_t remove_parent_references(std::string_view& path) {
  size_t count = 0;
  for (; path.starts_with("../"); path.remove_prefix(3)) ++count;
  return count;
}

// Returns the absolute form of `path`, relative to a working directory with `depth` levels.
std::string make_absolute_path(std::string_view path, size_t depth) {
  std::string result(kInputRoot);
  for (size_t level = remove_parent_references(path); level < depth; ++level) {
    result += kLevelSuffix;
  }
  return path.empty() ? result : result.append("/").append(path);
}

void add_undeclared_paths(std::vector<std::string> paths, size_t depth) {
  process_files.has_undeclared_standard_input =
      std::erase(paths, runtime_api::kStandardInputPath) > 0;
  if (paths.empty()) return;
  size_t size_bytes = 0;
  for (const std::string& path : paths) size_bytes += sizeof(UndeclaredEntry) + path.size();
  uint8_t* memory = map_input_memory(size_bytes, -1);
  const std::span entries(reinterpret_cast<UndeclaredEntry*>(memory), paths.size());
  char* names_end = reinterpret_cast<char*>(memory + entries.size_bytes());
  std::ranges::transform(paths, entries.begin(), [&](std::string_view listed_path) {
    const bool is_directory = listed_path.ends_with('/');
    if (is_directory) listed_path.remove_suffix(1);
    const std::string path = listed_path.starts_with('/') ? std::string(listed_path)
                                                          : make_absolute_path(listed_path, depth);
    const size_t slash_index = path.rfind('/');
    const std::string_view name(names_end, path.copy(names_end, path.size(), slash_index + 1));
    names_end += name.size();
    const Inode& directory = create_directories(std::string_view(path).substr(0, slash_index));
    return UndeclaredEntry{{directory.get_number(), hash_name(name)},
                           name,
                           static_cast<uint64_t>(is_directory ? S_IFDIR : S_IFREG)};
  });
  std::ranges::sort(entries, {}, &UndeclaredEntry::key);
  file_system.undeclared_entries = entries;
}

// An absolute input is merged into the system files, and replaces one of the same name.
Inode& add_absolute_input(const std::string& path, uint32_t mode) {
  // Calls on such a path are no steps, so nothing may change there.
  if (has_unscheduled_prefix(path + "/")) mode &= ~0222U;
  if (!S_ISDIR(mode)) return add_inode(path, mode);
  const size_t slash_index = path.rfind('/');
  Inode* directory = create_directories(std::string_view(path).substr(0, slash_index))
                         .find_child(std::string_view(path).substr(slash_index + 1));
  if (directory == nullptr || !directory->is_directory()) return add_inode(path, mode);
  directory->is_system_directory = false;
  return *directory;
}

void add_input_tree(const runtime_api::InputTree& inputs) {
  size_t depth = 0;
  for (const runtime_api::InputTree::Entry& entry : inputs.entries) {
    std::string_view path = entry.path;
    depth = std::max(depth, remove_parent_references(path));
  }
  const std::string working_directory = make_absolute_path("", depth);
  process_files.working_directory = &create_directories(working_directory);
  add_inode(runtime_api::kWorkingDirectoryLink, S_IFLNK | 0777).text =
      duplicate_text(working_directory);
  uint32_t file_count_with_views = 0;
  for (const auto& [path, mode, source] : inputs.entries) {
    Inode& inode = path.starts_with('/') ? add_absolute_input(path, mode)
                                         : add_inode(make_absolute_path(path, depth), mode);
    if (has_unscheduled_prefix(path)) inode.storage = Storage::kSystem;
    if (inode.is_link()) inode.text = duplicate_text(source);
    if (inode.is_regular() &&
        import_content(source, inode.content, file_count_with_views < kMaxFileCountWithViews)) {
      ++file_count_with_views;
    }
  }
  // These come last, so that no address that the program sees depends on them.
  add_undeclared_paths(inputs.undeclared_paths, depth);
}

// `text` must last as long as the program.
void add_system_file(std::string_view path, std::string_view text) {
  Inode& inode = add_inode(path, S_IFREG | 0444);
  inode.storage = Storage::kSystem;
  inode.content.set_input({to_pointer(to_address(text.data())), text.size()}, false);
}

void add_cpu_files() {
  const uint32_t count = get_cpu_count();
  const std::string_view list =
      duplicate_text(count == 1 ? "0\n" : "0-" + std::to_string(count - 1) + "\n");
  for (const char* name : {"online", "possible", "present"}) {
    add_system_file(std::string("/sys/devices/system/cpu/") + name, list);
  }
  for (uint32_t number = 0; number < count; ++number)
    create_directories("/sys/devices/system/cpu/cpu" + std::to_string(number));
  create_directories("/sys/devices/system/cpu").has_useful_listing = true;
}

void add_system_files() {
  for (const auto& [path, text] : kSystemFiles) add_system_file(path, text);
  add_cpu_files();
  for (const auto& [path, target] : kLinks) add_inode(path, S_IFLNK | 0777).text = target;
  for (const auto& [path, device] : kDevices) add_inode(path, S_IFCHR | 0666).device = device;
  for (const char* path : {"/dev/shm", "/var/tmp"}) create_directories(path).mode |= 01777;
  create_directories("/dev/shm").storage = Storage::kMemory;
  Inode& executable_link = add_inode("/proc/self/exe", S_IFLNK | 0777);
  executable_link.text = to_pointer<char>(getauxval(AT_EXECFN));
  file_system.executable_link = &executable_link;
}

void open_standard_streams() {
  process_files.standard_input =
      create_object<Inode>(*create_directories("/dev").find_child("null"));
  install_file(create_stored_file(*process_files.standard_input, O_RDWR), 0);
  for (Device device : {Device::kOutput, Device::kErrorOutput}) {
    Inode* output = create_inode(S_IFIFO | 0600);
    output->device = device;
    install_file(create_stored_file(*output, O_WRONLY), 0, false);
  }
}

}  // namespace

void create_initial_files(const runtime_api::InputTree& inputs) {
  for (const AddressRange range : {kKernelArenas.get_range(), kSavedFileBytes.get_range()}) {
    if (call_kernel(SYS_mmap, range.begin, range.size(), PROT_READ | PROT_WRITE,
                    MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED_NOREPLACE, -1, 0) < 0) {
      exit_with_error("cannot reserve address space for files");
    }
  }
  Inode* root = create_inode(S_IFDIR | 0555);
  root->parent = root;
  root->link_count = 1;
  root->is_system_directory = true;
  root->may_have_undeclared_entries = true;
  file_system.root = root;
  process_files.umask = 022;
  process_files.working_directory = &create_directories(kInputRoot);
  process_files.descriptor_directory = &add_inode("/proc/self/fd", S_IFDIR | 0500);
  add_inode("/tmp", S_IFDIR | 01777);
  if (!has_modelled_files()) return;

  add_system_files();
  open_standard_streams();
  import_binaries("/proc/self/fd/201");
  add_input_tree(inputs);
  file_system.initial_inodes_end = to_address(allocate_memory(0));
}

uint8_t* allocate_input_memory(uint64_t size) { return map_input_memory(size, -1); }

AddressRange allocate_remaining_input_memory() {
  return {to_address(allocate_input_memory(kInputFileMemory.end - next_input_address)),
          kInputFileMemory.end};
}

bool is_unscheduled_path(const char* path) {
  return is_user_address(path) && *path == '/' && has_unscheduled_prefix(path);
}

}  // namespace heddle::runtime
