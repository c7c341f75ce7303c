#include "runtime/guest/kernel/files/inode.h"

#include "runtime/guest/kernel/processes/start_image.h"
#include "runtime/guest/process_variables.h"
#include "runtime/host/support/hash.h"

namespace heddle::runtime {
namespace {

// Returns the link to the entry, or the null link where it belongs.
auto* find_entry_link(auto* link, std::string_view name, uint64_t hash) {
  while (*link != nullptr && ((*link)->hash != hash || (*link)->name != name)) {
    link = &(*link)->children[hash > (*link)->hash];
  }
  return link;
}

const DirectoryEntry* find_first_entry(const DirectoryEntry* entry, uint64_t hash) {
  for (; entry != nullptr; entry = entry->children[1]) {
    if (entry->hash < hash) continue;
    if (const DirectoryEntry* lower = find_first_entry(entry->children[0], hash)) return lower;
    entry->clock.acquire();
    if (entry->inode != nullptr) return entry;
  }
  return nullptr;
}

}  // namespace

constinit FileSystem file_system{};
constinit ProcessFiles process_files{};
HEDDLE_KEPT_PROCESS_VARIABLE(process_files);

// A hash is also an offset in the directory. The offsets 0 and 1 are those of "." and "..".
uint64_t hash_name(std::string_view name) {
  return (hash_bytes(name.data(), name.size()) >> 2) + 2;
}

Inode* create_inode(uint32_t mode) { return create_object<Inode>(mode); }

Inode* create_file_inode(uint32_t mode) {
  Inode* inode = create_inode(S_ISLNK(mode) ? mode : mode & ~process_files.umask);
  inode->update_times();
  inode->access_time = inode->change_time;
  return inode;
}

std::string_view Inode::get_link_target() const {
  const LoadedExecutable* child =
      this == file_system.executable_link ? find_child_executable() : nullptr;
  return child != nullptr ? child->path : text;
}

void Inode::discard_if_unused() {
  if (is_unused()) content.set_size(0);
}

const DirectoryEntry* Inode::find_entry(std::string_view child_name) const {
  return *find_entry_link(&entries, child_name, hash_name(child_name));
}

Inode* Inode::find_child(std::string_view child_name) const {
  const DirectoryEntry* entry = find_entry(child_name);
  if (entry == nullptr) return nullptr;
  entry->clock.acquire();
  return entry->inode;
}

const DirectoryEntry* Inode::find_next_entry(uint64_t hash) const {
  return find_first_entry(entries, hash);
}

DirectoryEntry& Inode::get_entry(std::string_view child_name) {
  const uint64_t hash = hash_name(child_name);
  DirectoryEntry*& entry = *find_entry_link(&entries, child_name, hash);
  if (entry == nullptr) entry = create_object<DirectoryEntry>(hash, duplicate_text(child_name));
  return *entry;
}

void Inode::set_child(std::string_view child_name, Inode* child) {
  DirectoryEntry& entry = get_entry(child_name);
  if (child != nullptr) {
    ++child->link_count;
    if (child->is_directory()) ++subdirectory_count;
    if (!child->is_link()) {
      child->parent = this;
      child->text = entry.name;
    }
  }
  if (Inode* previous = std::exchange(entry.inode, child)) {
    --previous->link_count;
    if (previous->is_directory()) --subdirectory_count;
    previous->discard_if_unused();
  }
  entry.clock.release();
}

}  // namespace heddle::runtime
