// What the program has changed in the file system, and which of those changes a sync has made
// durable. It is tracked only with the faults crash or power_loss.
//
// The files and directories always have their current state. Beside them, a changed file has its
// durable content and a list of the pages that differ from it, and a log has the changes of
// directories that are not durable, each with what it has replaced.
#pragma once

#include "runtime/guest/kernel/files/inode.h"

namespace heddle::runtime {

// A page that is not durable. A hash is 0 for a page of zeros, and depends on the page's offset.
struct PendingPage {
  uint64_t offset;
  uint64_t base_hash;  // Of the durable bytes below ChangedFile::base_size.
  PendingPage* next;   // In ascending order.
  uint64_t hash = 0;
  uint64_t change_id = 0;
  bool is_dirty = false;  // After a failed sync it is clean, so a later sync skips it.
};

struct ChangedFile {
  Inode* inode;
  FileContent durable_content;
  // The lowest size since the last sync. A page that is lost after a truncation does not get its
  // earlier bytes back.
  uint64_t base_size;
  uint64_t durable_hash;  // The sum over the pages of `durable_content`.
  uint64_t base_hash;     // The same, below `base_size`.
  ChangedFile* next;
  PendingPage* pages = nullptr;
  uint64_t resize_id = 0;  // The change that has set the current size.
  uint64_t weight = 0;     // For power_loss.cpp.
};

struct EntryChange {
  Inode* directory;
  DirectoryEntry* entry;
  Inode* old_inode;
  Inode* new_inode;
};

// One call's change of directories, which is atomic.
struct DirectoryChange {
  std::span<const EntryChange> get_parts() const { return {parts.data(), part_count}; }
  // Whether this change cannot be durable without the `earlier` one, in FileSystemModel::kPosix.
  bool depends_on(const DirectoryChange& earlier) const;

  uint64_t change_id;
  DirectoryChange* previous;
  DirectoryChange* next = nullptr;
  std::array<EntryChange, 2> parts{};  // A rename has the target, then the source.
  uint32_t part_count = 0;
  bool is_selected = false;                      // A temporary mark, to be committed or undone.
  DirectoryChange* previous_selected = nullptr;  // For power_loss.cpp.
};

struct alignas(kPageSize) PendingChanges {
  ChangedFile* files;
  DirectoryChange* first_directory_change;
  DirectoryChange* last_directory_change;
  std::array<uint8_t, kPageSize> page_buffer;
};

extern PendingChanges pending_changes;

// Gives the thread's next changes a new ID, and returns it. It is never 0.
uint64_t create_change_id();
uint64_t get_change_id();

// Sets Inode::is_changed on `inode` and the directories above it.
void mark_changed_inode(Inode& inode);

// This must precede the first change of the content of a regular file.
void track_file(Inode& inode);
// These two follow such a change.
void record_resize(const Inode& inode, uint64_t old_size);
void record_page_changes(const Inode& inode, AddressRange offsets);
// Copies the stores to shared mappings into their files, and records them. Returns whether a page
// has changed.
bool record_mapped_stores();

// This must precede the change of the entry `name` to `child`, which may be null.
void record_entry_change(Inode& directory, std::string_view name, Inode* child);

// A sync of a directory, or of the pages of a file at `offsets`.
void commit_changes(const Inode& inode, AddressRange offsets);
void commit_all_changes();
// A failed sync of those pages.
void mark_pages_clean(const Inode& inode, AddressRange offsets);

// Returns the page at `offset`, with zeros from `size` on, or null for a hole. The result is valid
// until the next call.
const uint8_t* read_page(const FileContent& content, uint64_t offset, uint64_t size);

}  // namespace heddle::runtime
