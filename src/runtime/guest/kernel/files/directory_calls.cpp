// The calls that list or change directories.

#include <dirent.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

#include "runtime/guest/kernel/core/call_table.h"
#include "runtime/guest/kernel/descriptors/open_file.h"
#include "runtime/guest/kernel/files/descriptor_directory.h"
#include "runtime/guest/kernel/files/missing_files.h"
#include "runtime/guest/kernel/files/path_resolution.h"

namespace heddle::runtime {
namespace {

int create_entry(int base, const char* path, uint32_t mode, std::string_view link_target = {}) {
  std::string_view text;
  if (const int error = load_path(path, text)) return error;
  ResolvedPath resolved;
  if (const int error = resolve_new_entry(base, text, S_ISDIR(mode), resolved)) return error;
  if (const int error = resolved.begin_creation()) return error;
  Inode* inode = create_file_inode(mode);
  if (inode->is_link()) inode->text = duplicate_text(link_target);
  resolved.set_entry(inode);
  return 0;
}

int create_directory(int base, const char* path, uint32_t mode) {
  return create_entry(base, path, S_IFDIR | (mode & (ACCESSPERMS | S_ISVTX)));
}

int create_symbolic_link(const char* target, int base, const char* path) {
  std::string_view text;
  if (const int error = load_path(target, text)) return error;
  return create_entry(base, path, S_IFLNK | ACCESSPERMS, text);
}

int create_hard_link(int old_base, const char* old_path, int new_base, const char* new_path,
                     int flags) {
  if ((flags & ~(AT_SYMLINK_FOLLOW | AT_EMPTY_PATH)) != 0) return -EINVAL;
  if ((flags & AT_SYMLINK_FOLLOW) == 0) flags |= AT_SYMLINK_NOFOLLOW;
  Inode* inode = nullptr;
  if (const int error = find_inode(old_base, old_path, flags, inode)) return error;
  std::string_view text;
  if (const int error = load_path(new_path, text)) return error;
  ResolvedPath resolved;
  if (const int error = resolve_new_entry(new_base, text, false, resolved)) return error;
  if (inode->is_directory()) return -EPERM;
  if (const int error = resolved.begin_creation()) return error;
  resolved.set_entry(inode);
  return 0;
}

// Checks that the existing entry may be replaced by a directory if `is_directory`, else by a file.
int check_removal(const ResolvedPath& path, bool is_directory) {
  if (const int error = path.check_modification()) return error;
  if (path.inode->is_directory() == is_directory) return 0;
  return is_directory ? -ENOTDIR : -EISDIR;
}

int remove_entry(int base, const char* path, int flags) {
  if ((flags & ~AT_REMOVEDIR) != 0) return -EINVAL;
  const bool is_directory = flags != 0;
  ResolvedPath resolved;
  if (const int error = resolve_path(base, path, LastComponent::kEntry, resolved)) return error;
  if (!resolved.has_entry_name()) {
    if (!is_directory) return -EISDIR;
    if (resolved.name.empty()) return -EBUSY;
    return resolved.name == "." ? -EINVAL : -ENOTEMPTY;
  }
  if (resolved.inode == nullptr) {
    if (!is_undeclared_entry(*resolved.directory, resolved.name)) return -ENOENT;
    const bool is_listed = resolved.directory->has_listed_undeclared_entry;
    if (is_listed && (is_directory || !is_undeclared_file(*resolved.directory, resolved.name))) {
      refuse_undeclared_path(path);
    }
    // The file is now missing on a real machine too, so later lookups are not refused.
    resolved.set_entry(nullptr);
    return is_listed ? 0 : -ENOENT;
  }
  if (!is_directory && resolved.has_trailing_slash)
    return resolved.inode->is_directory() ? -EISDIR : -ENOTDIR;
  if (const int error = check_removal(resolved, is_directory)) return error;
  if (resolved.inode->find_next_entry(0) != nullptr) return -ENOTEMPTY;
  if (const int error = resolved.begin_removal()) return error;
  resolved.set_entry(nullptr);
  return 0;
}

bool is_within(const Inode* directory, const Inode* ancestor) {
  while (directory != ancestor && directory != file_system.root) directory = directory->parent;
  return directory == ancestor;
}

int check_rename_paths(const ResolvedPath& source, const ResolvedPath& target, uint32_t flags) {
  const bool is_exchange = flags == RENAME_EXCHANGE;
  if (!source.has_entry_name()) return -EBUSY;
  if (!target.has_entry_name()) return flags == RENAME_NOREPLACE ? -EEXIST : -EBUSY;
  if (source.inode == nullptr || target.directory->link_count == 0 ||
      (is_exchange && target.inode == nullptr))
    return -ENOENT;
  if (flags == RENAME_NOREPLACE && target.inode != nullptr) return -EEXIST;
  if (is_within(target.directory, source.inode)) return -EINVAL;
  if (is_within(source.directory, target.inode)) return is_exchange ? -EINVAL : -ENOTEMPTY;
  if ((source.has_trailing_slash && !source.inode->is_directory()) ||
      (target.has_trailing_slash && !(is_exchange ? target : source).inode->is_directory())) {
    return -ENOTDIR;
  }
  return 0;
}

int rename_entry(int old_base, const char* old_path, int new_base, const char* new_path,
                 uint32_t flags) {
  const bool is_exchange = flags == RENAME_EXCHANGE;
  if (flags != 0 && flags != RENAME_NOREPLACE && !is_exchange) return -EINVAL;
  ResolvedPath source;
  ResolvedPath target;
  if (const int error = resolve_path(old_base, old_path, LastComponent::kEntry, source))
    return error;
  if (const int error = resolve_path(new_base, new_path, LastComponent::kEntry, target))
    return error;
  if (source.inode == nullptr && is_undeclared_entry(*source.directory, source.name)) {
    refuse_undeclared_path(old_path);
  }
  if (const int error = check_rename_paths(source, target, flags)) return error;
  if (source.inode == target.inode) return 0;
  if (const int error = source.check_modification()) return error;
  if (const int error = target.inode == nullptr || is_exchange
                            ? target.check_modification()
                            : check_removal(target, source.inode->is_directory()))
    return error;
  // Moving a directory changes its entry "..".
  const auto is_movable = [&](const Inode& inode) {
    return source.directory == target.directory || !inode.is_directory() ||
           inode.permits_access(W_OK);
  };
  if (!is_movable(*source.inode) || (is_exchange && !is_movable(*target.inode))) return -EACCES;
  if (!is_exchange && target.inode != nullptr && target.inode->find_next_entry(0) != nullptr)
    return -ENOTEMPTY;
  if (const int error = target.begin_creation()) return error;

  if (is_exchange) ++target.inode->open_count;  // It has no entry between the two changes.
  target.set_entry(source.inode);
  source.set_entry(is_exchange ? target.inode : nullptr);
  if (is_exchange) --target.inode->open_count;
  return 0;
}

int read_link(int base, const char* path, char* buffer, int capacity) {
  if (capacity <= 0) return -EINVAL;
  Inode* inode = nullptr;
  if (const int error = find_inode(
          base, path, AT_SYMLINK_NOFOLLOW | (path != nullptr ? AT_EMPTY_PATH : 0), inode))
    return error;
  if (!inode->is_link()) return *path == 0 ? -ENOENT : -EINVAL;
  const std::string_view target = inode->get_link_target();
  const int size = std::min<int>(target.size(), capacity);
  return copy_to_user(buffer, target.data(), size) != 0 ? -EFAULT : size;
}

struct ListedEntry {
  uint64_t hash;
  std::string_view name;
  uint64_t inode_number;
  uint64_t mode;
};

ListedEntry describe_entry(const DirectoryEntry& entry) {
  return {entry.hash, entry.name, entry.inode->get_number(), entry.inode->mode};
}

std::optional<ListedEntry> find_entry_at_offset(Inode& directory, uint64_t offset) {
  if (offset == 0) return describe_entry({0, ".", &directory});
  if (offset == 1) return describe_entry({1, "..", directory.parent});
  if (&directory == process_files.descriptor_directory) {
    const std::optional<DirectoryEntry> entry = find_next_descriptor_entry(offset);
    return entry ? std::optional(describe_entry(*entry)) : std::nullopt;
  }
  const DirectoryEntry* entry = directory.find_next_entry(offset);
  const UndeclaredEntry* undeclared = find_next_undeclared_entry(directory, offset);
  if (undeclared != nullptr && (entry == nullptr || undeclared->key.second < entry->hash)) {
    directory.has_listed_undeclared_entry = true;
    const uint64_t hash = undeclared->key.second;
    return ListedEntry{hash, undeclared->name, hash, undeclared->type};
  }
  return entry != nullptr ? std::optional(describe_entry(*entry)) : std::nullopt;
}

// The buffer is not checked for races, since readdir protects it by an invisible lock.
int64_t list_entries(int descriptor, char* buffer, uint32_t capacity) {
  OpenFile* file = find_file(descriptor);
  if (file == nullptr) return -EBADF;
  Inode& directory = *file->inode;
  if (!directory.is_directory()) return -ENOTDIR;
  if (directory.link_count == 0) return -ENOENT;
  if (!is_user_address(buffer)) return -EFAULT;
  if (directory.is_system_directory && !directory.has_useful_listing &&
      (directory.mode & S_ISVTX) == 0) {
    refuse_feature(
        "listing a directory outside the sandbox (name it in `files` and use a relative path)");
  }
  int64_t size = 0;
  while (const auto entry = find_entry_at_offset(directory, file->offset)) {
    const uint16_t length = align_up(offsetof(dirent64, d_name) + entry->name.size() + 1, 8);
    if (size + length > capacity) return size != 0 ? size : -EINVAL;
    auto* record = reinterpret_cast<dirent64*>(buffer + size);
    clear_bytes(record, length);
    record->d_ino = entry->inode_number;
    record->d_off = file->offset = entry->hash + 1;
    record->d_reclen = length;
    record->d_type = IFTODT(entry->mode);
    copy_bytes(record->d_name, entry->name.data(), entry->name.size());
    size += length;
  }
  return size;
}

int change_directory(int base, const char* path, int flags) {
  Inode* inode = nullptr;
  if (const int error = find_inode(base, path, flags, inode)) return error;
  if (!inode->is_directory()) return -ENOTDIR;
  if (!inode->permits_access(X_OK)) return -EACCES;
  process_files.working_directory = inode;
  return 0;
}

int64_t get_working_directory(char* buffer, uint64_t capacity) {
  const Inode* directory = process_files.working_directory;
  if (directory->link_count == 0) return -ENOENT;
  const std::string_view path = format_absolute_path(*directory);
  if (path.empty()) return -ENAMETOOLONG;
  const uint64_t size = path.size() + 1;
  if (size > capacity) return -ERANGE;
  return copy_to_user(buffer, path.data(), size) != 0 ? -EFAULT : size;
}

constexpr ModelledCall kDirectoryTable[] = {
    HEDDLE_CALL(mkdirat, kFileSystem, create_directory),
    HEDDLE_CALL(
        mkdir, kFileSystem,
        [](const char* path, uint32_t mode) { return create_directory(AT_FDCWD, path, mode); }),
    HEDDLE_CALL(symlinkat, kFileSystem, create_symbolic_link),
    HEDDLE_CALL(symlink, kFileSystem,
                [](const char* target, const char* path) {
                  return create_symbolic_link(target, AT_FDCWD, path);
                }),
    HEDDLE_CALL(linkat, kFileSystem, create_hard_link),
    HEDDLE_CALL(link, kFileSystem,
                [](const char* old_path, const char* new_path) {
                  return create_hard_link(AT_FDCWD, old_path, AT_FDCWD, new_path, 0);
                }),
    HEDDLE_CALL(unlinkat, kFileSystem, remove_entry),
    HEDDLE_CALL(unlink, kFileSystem,
                [](const char* path) { return remove_entry(AT_FDCWD, path, 0); }),
    HEDDLE_CALL(rmdir, kFileSystem,
                [](const char* path) { return remove_entry(AT_FDCWD, path, AT_REMOVEDIR); }),
    HEDDLE_CALL(renameat2, kFileSystem, rename_entry),
    HEDDLE_CALL(renameat, kFileSystem,
                [](int old_base, const char* old_path, int new_base, const char* new_path) {
                  return rename_entry(old_base, old_path, new_base, new_path, 0);
                }),
    HEDDLE_CALL(rename, kFileSystem,
                [](const char* old_path, const char* new_path) {
                  return rename_entry(AT_FDCWD, old_path, AT_FDCWD, new_path, 0);
                }),
    HEDDLE_CALL(readlinkat, kRelativePath, read_link),
    HEDDLE_CALL(readlink, kPath,
                [](const char* path, char* buffer, int capacity) {
                  return read_link(AT_FDCWD, path, buffer, capacity);
                }),
    HEDDLE_CALL(getdents64, kDescriptor, list_entries),
    HEDDLE_CALL(chdir, kFileSystem,
                [](const char* path) { return change_directory(AT_FDCWD, path, 0); }),
    HEDDLE_CALL(
        fchdir, kDescriptor,
        [](int descriptor) { return change_directory(descriptor, nullptr, AT_EMPTY_PATH); }),
    HEDDLE_CALL(getcwd, kFileSystem, get_working_directory),
};

}  // namespace

constinit const CallList kDirectoryCalls = kDirectoryTable;

}  // namespace heddle::runtime
