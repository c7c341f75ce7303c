#pragma once

#include "runtime/guest/kernel/files/inode.h"

namespace heddle::runtime {

// What happens to a symbolic link in a path's last component.
enum class LastComponent : uint8_t {
  kFollow,
  kKeep,            // Unless a slash follows it.
  kEntry,           // The call changes the entry itself, and checks a trailing slash.
  kFollowToCreate,  // As kFollow, but a trailing slash gives EISDIR.
};

struct ResolvedPath {
  // False for the root, "." and "..".
  bool has_entry_name() const { return !name.empty() && name != "." && name != ".."; }
  // Returns 0 if the program may add or remove the entry.
  int check_modification() const;
  // Offers the faults of a call that is about to add or remove it. Returns 0 or the call's error.
  int begin_creation() const;
  int begin_removal() const;
  // Sets the entry to `child`, which may be null, and updates the directory's times.
  void set_entry(Inode* child) const;

  Inode* directory = nullptr;
  Inode* inode = nullptr;  // Null if the last component does not exist.
  std::string_view name;
  bool has_trailing_slash = false;
};

// `inode` must have a parent. The result is null-terminated and in the thread's buffer, or empty if
// it does not fit.
std::string_view format_absolute_path(const Inode& inode);

// Reads the program's string. Returns 0 or an error.
int load_path(const char* pointer, std::string_view& path);

// Resolves `path` relative to the descriptor `base`, and returns 0 or an error. Refuses the
// paths that missing_files.h describes.
int resolve_path(int base, std::string_view path, LastComponent mode, ResolvedPath& result);
int resolve_path(int base, const char* path, LastComponent mode, ResolvedPath& result);

// Finds an existing file. `flags` may have AT_SYMLINK_NOFOLLOW and AT_EMPTY_PATH.
int find_inode(int base, const char* path, int flags, Inode*& inode);

// Resolves the path of a new entry, and checks that it can be added.
int resolve_new_entry(int base, std::string_view path, bool is_directory, ResolvedPath& result);

}  // namespace heddle::runtime
