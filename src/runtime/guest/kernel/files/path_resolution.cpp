#include "runtime/guest/kernel/files/path_resolution.h"

#include <unistd.h>

#include <algorithm>
#include <climits>
#include <cstring>

#include "runtime/guest/kernel/descriptors/open_file.h"
#include "runtime/guest/kernel/faults/crash_points.h"
#include "runtime/guest/kernel/faults/durability.h"
#include "runtime/guest/kernel/files/descriptor_directory.h"
#include "runtime/guest/kernel/files/missing_files.h"
#include "runtime/guest/kernel/files/process_directory.h"

namespace heddle::runtime {
namespace {

struct PathWalk {
  std::string_view path;  // The call's, or the last absolute target of a link.
  int remaining_link_count = 40;
};

Inode* find_component(Inode& directory, std::string_view name, bool follows_link) {
  if (name == ".") return &directory;
  if (name == "..") return directory.parent;
  Inode* child = directory.find_child(name);
  if (child != nullptr || &directory != process_files.descriptor_directory) return child;
  return find_descriptor_inode(name, follows_link);
}

// Refuses the schedule if a real machine may have the missing `entry` and the call needs it.
void check_missing_entry(const ResolvedPath& entry, bool is_last, LastComponent mode,
                         const PathWalk& walk) {
  // The program may add entries to a sticky directory such as /dev/shm.
  const bool may_be_new = is_last && (entry.directory->mode & S_ISVTX) != 0;
  if (entry.directory->is_system_directory && !may_be_new)
    refuse_unless_absent(*entry.directory, walk.path);
  if (!is_last) report_absent_project_path(*entry.directory, entry.name, walk.path);
  // The other modes are those of calls that create or remove a file, or prepare its removal.
  const bool is_read =
      mode == LastComponent::kFollow ||
      (mode == LastComponent::kKeep && entry.directory->has_listed_undeclared_entry);
  if ((!is_last || is_read) && is_undeclared_entry(*entry.directory, entry.name)) {
    refuse_undeclared_path(walk.path);
  }
}

void remove_leading_slashes(std::string_view& path) {
  while (path.starts_with('/')) path.remove_prefix(1);
}

int walk_path(Inode* directory, std::string_view path, LastComponent mode, PathWalk& walk,
              ResolvedPath& result) {
  if (path.starts_with('/')) {
    directory = file_system.root;
    walk.path = path;
  }
  remove_leading_slashes(path);
  result = {directory, directory, {}};
  while (!path.empty()) {
    if (result.inode == nullptr) return -ENOENT;
    directory = result.inode;
    if (!directory->is_directory()) return -ENOTDIR;
    if (!directory->permits_access(X_OK)) return -EACCES;
    const std::string_view name(path.begin(), std::ranges::find(path, '/'));
    path.remove_prefix(name.size());
    const bool has_slash = !path.empty();
    remove_leading_slashes(path);
    const bool is_last = path.empty();
    const bool follows_link = has_slash || mode != LastComponent::kKeep;
    const std::optional<Inode*> process_entry = find_process_entry(*directory, name, follows_link);
    result = {directory,
              process_entry ? *process_entry : find_component(*directory, name, follows_link), name,
              has_slash};
    if (is_last && has_slash && mode == LastComponent::kFollowToCreate && result.has_entry_name())
      return -EISDIR;
    if (name.size() > NAME_MAX) return -ENAMETOOLONG;
    if (result.inode == nullptr && !process_entry) check_missing_entry(result, is_last, mode, walk);
    if (result.inode == nullptr || (is_last && mode == LastComponent::kEntry)) continue;
    if (result.inode->is_link() && follows_link) {
      if (walk.remaining_link_count-- == 0) return -ELOOP;
      const LastComponent link_mode = has_slash ? LastComponent::kFollow : mode;
      if (const int error =
              walk_path(directory, result.inode->get_link_target(), link_mode, walk, result))
        return error;
    }
    if (has_slash && result.inode != nullptr && !result.inode->is_directory()) return -ENOTDIR;
  }
  return 0;
}

Inode* find_base_inode(int base) {
  if (base == AT_FDCWD) return process_files.working_directory;
  check_descriptor_use(base);
  const OpenFile* file = find_file_or_path(base);
  return file != nullptr ? file->inode : nullptr;
}

}  // namespace

int ResolvedPath::check_modification() const {
  if (directory->link_count == 0) return -ENOENT;
  return directory->permits_access(W_OK | X_OK) ? 0 : -EACCES;
}

int ResolvedPath::begin_creation() const {
  return begin_file_change(FaultPoint::kCreation, {directory, name}).error;
}

int ResolvedPath::begin_removal() const {
  return begin_file_change(FaultPoint::kRemoval, {directory, name}).error;
}

void ResolvedPath::set_entry(Inode* child) const {
  if (child != nullptr && child->link_count == 0) child->inherit_storage(*directory);
  if (has_crash_faults()) record_entry_change(*directory, name, child);
  directory->set_child(name, child);
  directory->update_times();
  for (Inode* changed : {inode, child}) {
    if (changed != nullptr) changed->change_time = directory->change_time;
  }
}

std::string_view format_absolute_path(const Inode& inode) {
  auto& buffer = get_kernel_thread().buffer;
  char* begin = &buffer.back();
  *begin = 0;
  if (&inode == file_system.root) *--begin = '/';
  for (const Inode* node = &inode; node != file_system.root; node = node->parent) {
    if (node->text.size() >= static_cast<size_t>(begin - buffer.data())) return {};
    begin -= node->text.size();
    copy_bytes(begin, node->text.data(), node->text.size());
    *--begin = '/';
  }
  return {begin, &buffer.back()};
}

int load_path(const char* pointer, std::string_view& path) {
  if (!is_user_address(pointer)) return -EFAULT;
  path = {pointer, strnlen(pointer, PATH_MAX)};
  if (path.size() == PATH_MAX) return -ENAMETOOLONG;
  return path.empty() ? -ENOENT : 0;
}

int resolve_path(int base, std::string_view path, LastComponent mode, ResolvedPath& result) {
  Inode* directory = path.starts_with('/') ? file_system.root : find_base_inode(base);
  if (directory == nullptr) return -EBADF;
  PathWalk walk{path};
  return walk_path(directory, path, mode, walk, result);
}

int resolve_path(int base, const char* path, LastComponent mode, ResolvedPath& result) {
  std::string_view text;
  if (const int error = load_path(path, text)) return error;
  return resolve_path(base, text, mode, result);
}

int find_inode(int base, const char* path, int flags, Inode*& inode) {
  if ((flags & AT_EMPTY_PATH) != 0 && (path == nullptr || (is_user_address(path) && *path == 0))) {
    inode = find_base_inode(base);
    return inode != nullptr ? 0 : -EBADF;
  }
  ResolvedPath result;
  const auto mode =
      (flags & AT_SYMLINK_NOFOLLOW) != 0 ? LastComponent::kKeep : LastComponent::kFollow;
  if (const int error = resolve_path(base, path, mode, result)) return error;
  inode = result.inode;
  // A recursive removal begins with lstat, so that call treats an undeclared directory as absent.
  if (inode == nullptr && is_undeclared_file(*result.directory, result.name)) {
    refuse_undeclared_path(path);
  }
  return inode != nullptr ? 0 : -ENOENT;
}

int resolve_new_entry(int base, std::string_view path, bool is_directory, ResolvedPath& result) {
  if (const int error = resolve_path(base, path, LastComponent::kEntry, result)) return error;
  if (result.inode != nullptr) return -EEXIST;
  return result.has_trailing_slash && !is_directory ? -ENOENT : result.check_modification();
}

}  // namespace heddle::runtime
