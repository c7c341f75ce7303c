// A mapping of a file is a copy in anonymous memory, which snapshots and memoization cover. Calls
// on the file keep the mappings coherent with it. The host enforces their protection, which is also
// what makes the pages beyond the end of the file fault.
#pragma once

#include "runtime/guest/kernel/descriptors/open_file.h"
#include "runtime/guest/kernel/files/inode.h"

namespace heddle::runtime {

// A process that has a mapping, and the open file that this keeps.
struct MappingUser {
  ProcessId process;
  OpenFile* file;
  MappingUser* next;
};

struct FileMapping {
  Inode& get_inode() const { return *file->inode; }
  uint8_t* get_bytes(uint64_t offset) const { return to_pointer(address + offset - offsets.begin); }
  AddressRange get_addresses() const { return {address, address + offsets.size()}; }
  bool can_change_file() const { return is_shared && protection == PageProtection::kReadWrite; }

  // Returns null if the current process does not have the mapping.
  MappingUser* find_user() const {
    MappingUser* user = users;
    while (user != nullptr && user->process != get_current_process()) user = user->next;
    return user;
  }
  bool has_other_process() const { return users->next != nullptr || find_user() == nullptr; }
  void add_user(ProcessId process, OpenFile& user_file) {
    ++user_file.reference_count;
    users = create_object<MappingUser>(process, &user_file, users);
  }
  void remove_user(MappingUser& user) {
    remove_node(users, &user, &MappingUser::next);
    user.file->drop_reference();
  }

  OpenFile* file;  // That of its first user.
  uint64_t address;
  AddressRange offsets;  // Whole pages.
  PageProtection protection;
  bool is_shared;
  // It is private, and is or was writable. Changes of the file's existing pages do not reach it.
  bool is_copy;
  MappingUser* users = nullptr;     // Unless it is a copy, they share its pages.
  OrderingClock unmapping_clock{};  // Orders its last user after the unmapping by the others.
  bool is_aliased = false;          // A real memory file backs it.
  // The pages with PageProtection::kOutdated, or null. The parts of a split mapping share the set.
  OffsetSet* outdated_offsets = nullptr;
  OffsetSet* matching_offsets = nullptr;  // From outdate_private_pages to update_mappings.
  FileMapping* next_of_file = nullptr;
  FileMapping* next_of_thread = nullptr;
};

// Returns the mapping with the lowest address among those that overlap `addresses`, or null.
FileMapping* find_mapping(AddressRange addresses);
// Gives `child` the mappings of the current process.
void inherit_mappings(ProcessId child);
// Unmaps those of the current process.
void release_mappings();

// Calls visit(FileMapping&) for the mappings of all processes. It may remove its argument.
void for_each_mapping(auto visit) {
  for (ThreadId thread = 0, count = count_threads(); thread < count; ++thread) {
    for (FileMapping* mapping = get_kernel_thread(thread).mappings; mapping != nullptr;)
      visit(*std::exchange(mapping, mapping->next_of_thread));
  }
}

// These two update the lists of mappings and the files' reference counts, and nothing else. If
// `value` has no user, the current process becomes one.
FileMapping& add_mapping(const FileMapping& value);
void remove_mapping(FileMapping& mapping);

// Whether the mapped bytes at `page`, offsets within one page, equal the file's content.
bool has_file_content(const FileMapping& mapping, AddressRange page);

// The remaining functions ignore the part of `offsets` that is not mapped.

void set_page_protection(const FileMapping& mapping, AddressRange offsets,
                         PageProtection protection);
// Makes the race detector see an access of the kernel. Until the next request to the host, the
// model may then write those bytes if `is_write`, whatever their protection.
void access_mapping(const FileMapping& mapping, AddressRange offsets, bool is_write);
// Overwrites the mapped bytes with the file's content.
void reload_mapping(const FileMapping& mapping, AddressRange offsets);

// Makes the stores to shared mappings part of the file's content.
void copy_from_mappings(Inode& inode, AddressRange offsets);
// As above, for a read of the file, which races with those stores.
void read_from_mappings(Inode& inode, AddressRange offsets);
// As copy_from_mappings, for the first `max_size` bytes of holes that a store may have filled.
// Returns the size of the remaining ones.
uint64_t fill_mapped_holes(Inode& inode, uint64_t max_size);
// Call this before the content at `offsets` changes. On Linux, a page of a private mapping follows
// the file until its first write, and the model cannot tell whether one with the file's bytes has
// had that write. update_mappings gives such a page PageProtection::kOutdated if the bytes then
// differ.
void outdate_private_pages(const Inode& inode, AddressRange offsets);
// Applies to the mappings a change of the content at `offsets`, and of the size from `old_size`.
void update_mappings(const Inode& inode, AddressRange offsets, uint64_t old_size);

}  // namespace heddle::runtime
