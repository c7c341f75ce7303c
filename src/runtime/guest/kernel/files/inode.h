// The nodes of the in-memory file system. One unprivileged user owns them all.
#pragma once

#include <sys/stat.h>

#include "runtime/guest/kernel/core/scheduling.h"
#include "runtime/guest/kernel/files/file_content.h"

namespace heddle::runtime {

struct ChangedFile;
struct FileLock;
struct Inode;
struct Socket;

// A directory is a search tree ordered by the hashes of the names, so a listing does not depend on
// the order of creation. A removed entry stays in the tree, with its clock.
struct DirectoryEntry {
  uint64_t hash;
  std::string_view name;
  Inode* inode = nullptr;  // Null if it was removed.
  std::array<DirectoryEntry*, 2> children{};
  OrderingClock clock{};
};

enum class Device : uint8_t { kNone, kNull, kZero, kFull, kRandom, kOutput, kErrorOutput };

// Only what is on the disk gets faults.
enum class Storage : uint8_t {
  kDisk,
  kMemory,  // As in tmpfs. It outlasts a crash, but no power loss.
  kSystem,  // A constant file, such as a library or one that libc reads.
};

struct Inode {
  bool is_directory() const { return S_ISDIR(mode); }
  bool is_regular() const { return S_ISREG(mode); }
  bool is_link() const { return S_ISLNK(mode); }
  // `access` is a combination of R_OK, W_OK and X_OK.
  bool permits_access(uint32_t access) const { return (mode >> 6 & access) == access; }
  uint64_t get_number() const { return (to_address(this) - kKernelArenas.begin) / 16; }

  // Sets the change time and the modification time. Unlike file_order.h, it orders nothing.
  void update_times() { modification_time = change_time = read_file_time(); }
  void inherit_storage(const Inode& directory) {
    if (directory.storage == Storage::kMemory) storage = Storage::kMemory;
  }
  // /proc/self/exe has another target in a process that runs a child executable.
  std::string_view get_link_target() const;
  bool is_unused() const { return link_count == 0 && open_count == 0; }
  // Frees the content of a file that nothing refers to.
  void discard_if_unused();

  // The remaining functions are for directories. Both searches order the thread after the last
  // change of the entries that decide their result.
  Inode* find_child(std::string_view child_name) const;
  // Returns the entry with the lowest hash that is at least `hash`, or null.
  const DirectoryEntry* find_next_entry(uint64_t hash) const;
  // Also finds a removed entry, and orders nothing.
  const DirectoryEntry* find_entry(std::string_view child_name) const;
  // Adds the entry as a removed one if it is missing, and orders nothing.
  DirectoryEntry& get_entry(std::string_view child_name);
  // Calls visit(const DirectoryEntry&) in the order of the hashes, also for removed entries, and
  // orders nothing.
  void visit_entries(const auto& visit) const { visit_subtree(entries, visit); }
  static void visit_subtree(const DirectoryEntry* entry, const auto& visit) {
    for (; entry != nullptr; entry = entry->children[1]) {
      visit_subtree(entry->children[0], visit);
      visit(*entry);
    }
  }
  // Adds, replaces or, if `child` is null, removes an entry, and updates the link counts.
  void set_child(std::string_view child_name, Inode* child);

  uint32_t mode;
  uint32_t link_count = 0;  // The entries that refer to it, without "." and "..".
  uint32_t subdirectory_count = 0;
  uint32_t open_count = 0;
  ChangingThreads changing_threads{};
  OrderingClock lock_clock{};
  Device device = Device::kNone;
  bool is_system_directory = false;  // A real machine would have more entries in it.
  bool has_useful_listing = false;   // Of such a directory: it has the entries that programs seek.
  bool is_of_other_process = false;  // See process_directory.h.
  bool may_have_undeclared_entries = false;
  bool has_listed_undeclared_entry = false;
  Storage storage = Storage::kDisk;
  // These three are set only with the faults crash or power_loss; see faults/durability.h.
  bool is_changed = false;    // It, its name or something below it differs from the initial state.
  uint32_t image_number = 0;  // From 1 up, once it is in the crash image.
  ChangedFile* changed_file = nullptr;
  timespec access_time{};
  timespec modification_time{};
  timespec change_time{};
  FileContent content{};
  std::string_view text{};  // The target of a link, or else the newest name in `parent`.
  Inode* parent = nullptr;
  DirectoryEntry* entries = nullptr;
  FileMapping* mappings = nullptr;
  FileLock* locks = nullptr;
  Socket* socket = nullptr;  // The one that is bound to it.
  ThreadSet lock_waiters{};
};

// Returns DirectoryEntry::hash.
uint64_t hash_name(std::string_view name);

// The times are 0.
Inode* create_inode(uint32_t mode);
// Applies the umask, and sets the times to now.
Inode* create_file_inode(uint32_t mode);

// An entry of a real directory that is no input; see missing_files.h.
struct UndeclaredEntry {
  std::pair<uint64_t, uint64_t> key;  // The directory's number, and the hash of the name.
  std::string_view name;
  uint64_t type;  // S_IFDIR or S_IFREG.
};

// The kernel's part of the files, which outlasts a process.
struct alignas(kPageSize) FileSystem {
  Inode* root;
  const Inode* executable_link;
  std::span<const UndeclaredEntry> undeclared_entries;  // Sorted by key.
  uint64_t initial_inodes_end;  // Those below this address are the same in every start.
};

// The part that belongs to the process, like its table of descriptors.
struct alignas(kPageSize) ProcessFiles {
  Inode* working_directory;
  Inode* descriptor_directory;  // /proc/self/fd
  Inode* standard_input;
  bool has_undeclared_standard_input;
  uint32_t umask;
};

extern FileSystem file_system;
extern ProcessFiles process_files;

}  // namespace heddle::runtime
