#include "runtime/guest/kernel/faults/durability.h"

#include <algorithm>

#include "runtime/guest/kernel/files/file_mappings.h"
#include "runtime/guest/state.h"
#include "runtime/host/support/hash.h"

namespace heddle::runtime {
namespace {

uint64_t hash_page(const FileContent& content, uint64_t offset, uint64_t size) {
  const uint8_t* bytes = read_page(content, offset, size);
  if (bytes == nullptr || is_zero_page(bytes)) return 0;
  return combine_hashes(hash_bytes(bytes, kPageSize), offset);
}

uint64_t hash_content(const FileContent& content, uint64_t size) {
  uint64_t sum = 0;
  for (uint64_t offset = 0; (offset = content.find_next_offset(offset, false)) < size;
       offset += kPageSize) {
    sum += hash_page(content, offset, size);
  }
  return sum;
}

bool overlaps_page(AddressRange offsets, const PendingPage& page) {
  return intersect_ranges(offsets, {page.offset, page.offset + kPageSize}).size() != 0;
}

void commit_page(ChangedFile& file, const PendingPage& page) {
  const FileContent& content = file.inode->content;
  const AddressRange offsets{page.offset, std::min(page.offset + kPageSize, content.get_size())};
  file.durable_content.add_data_range(offsets);
  content.copy_to_memory(
      offsets, file.durable_content.create_extent(offsets.begin, offsets.size()).bytes, false);
  file.base_hash += page.hash - page.base_hash;
}

void commit_pages(ChangedFile& file, AddressRange offsets) {
  file.durable_content.set_size(file.base_size);
  file.base_size = file.inode->content.get_size();
  file.durable_content.set_size(file.base_size);
  for (PendingPage** link = &file.pages; *link != nullptr;) {
    const PendingPage& page = **link;
    if (page.is_dirty && overlaps_page(offsets, page)) {
      commit_page(file, page);
      *link = page.next;
    } else {
      link = &(*link)->next;
    }
  }
  file.durable_hash = file.base_hash;
}

void commit_directory_change(const DirectoryChange& change) {
  (change.previous != nullptr ? change.previous->next : pending_changes.first_directory_change) =
      change.next;
  (change.next != nullptr ? change.next->previous : pending_changes.last_directory_change) =
      change.previous;
  for (const EntryChange& part : change.get_parts()) {
    if (part.old_inode == nullptr) continue;
    --part.old_inode->open_count;
    part.old_inode->discard_if_unused();
  }
}

void commit_all_directories() {
  while (const DirectoryChange* change = pending_changes.first_directory_change) {
    commit_directory_change(*change);
  }
}

// Commits the changes of `directory`, and those on which they depend.
void commit_directory(const Inode& directory) {
  for (DirectoryChange* change = pending_changes.last_directory_change; change != nullptr;
       change = change->previous) {
    for (const EntryChange& part : change->get_parts()) {
      change->is_selected |= part.directory == &directory;
    }
    if (!change->is_selected) continue;
    for (DirectoryChange* earlier = change->previous; earlier != nullptr;
         earlier = earlier->previous) {
      earlier->is_selected |= change->depends_on(*earlier);
    }
    commit_directory_change(*change);
  }
}

// All changes of one step share an ID, which this creates when it sets `is_changed`.
void record_stores(const FileMapping& mapping, bool& is_changed) {
  Inode& inode = mapping.get_inode();
  const uint64_t end = std::min(mapping.offsets.end, inode.content.get_size());
  for (uint64_t offset = mapping.offsets.begin; offset < end; offset += kPageSize) {
    const AddressRange page{offset, std::min(offset + kPageSize, end)};
    if (has_file_content(mapping, page)) continue;
    if (!std::exchange(is_changed, true)) create_change_id();
    inode.content.copy_from_memory(page, mapping.get_bytes(offset));
    record_page_changes(inode, page);
  }
}

}  // namespace

constinit PendingChanges pending_changes{};

// Two changes of one entry are ordered. A move between directories also needs both directories,
// since the file would otherwise have no name at all.
bool DirectoryChange::depends_on(const DirectoryChange& earlier) const {
  const bool is_move = part_count == 2 && parts[0].directory != parts[1].directory;
  for (const EntryChange& part : get_parts()) {
    for (const EntryChange& earlier_part : earlier.get_parts()) {
      if (part.entry == earlier_part.entry || (is_move && part.directory == earlier_part.new_inode))
        return true;
    }
  }
  return false;
}

uint64_t get_change_id() {
  return uint64_t{current_thread_id + 1U} << 32 | get_kernel_thread().change_count;
}

uint64_t create_change_id() {
  ++get_kernel_thread().change_count;
  return get_change_id();
}

void mark_changed_inode(Inode& inode) {
  for (Inode* node = &inode; node != nullptr && !node->is_changed; node = node->parent) {
    node->is_changed = true;
  }
}

void track_file(Inode& inode) {
  if (inode.changed_file != nullptr) return;
  mark_changed_inode(inode);
  const uint64_t size = inode.content.get_size();
  const uint64_t hash = hash_content(inode.content, size);
  // The content has no block of its own yet, so the copy shares only constant bytes.
  pending_changes.files = inode.changed_file =
      create_object<ChangedFile>(&inode, inode.content, size, hash, hash, pending_changes.files);
}

void record_resize(const Inode& inode, uint64_t old_size) {
  ChangedFile& file = *inode.changed_file;
  const uint64_t size = inode.content.get_size();
  if (size != old_size) file.resize_id = get_change_id();
  if (size >= old_size) return;
  if (size < file.base_size) {
    file.base_size = size;
    file.base_hash = hash_content(file.durable_content, size);
  }
  PendingPage** link = &file.pages;
  for (; *link != nullptr && (*link)->offset < size; link = &(*link)->next) {
    PendingPage& page = **link;
    if (page.offset + kPageSize <= size) continue;
    page.hash = hash_page(inode.content, page.offset, size);
    page.base_hash = hash_page(file.durable_content, page.offset, file.base_size);
  }
  *link = nullptr;
}

void record_page_changes(const Inode& inode, AddressRange offsets) {
  ChangedFile& file = *inode.changed_file;
  const FileContent& content = inode.content;
  PendingPage** link = &file.pages;
  for (uint64_t offset = offsets.begin & -kPageSize;
       offset < std::min(offsets.end, content.get_size()); offset += kPageSize) {
    while (*link != nullptr && (*link)->offset < offset) link = &(*link)->next;
    if (*link == nullptr || (*link)->offset != offset) {
      const uint64_t base_hash = hash_page(file.durable_content, offset, file.base_size);
      if (base_hash == 0 && content.find_next_offset(offset, true) == offset) continue;
      *link = create_object<PendingPage>(offset, base_hash, *link);
    }
    PendingPage& page = **link;
    page.hash = hash_page(content, offset, content.get_size());
    page.change_id = get_change_id();
    page.is_dirty = true;
  }
}

bool record_mapped_stores() {
  bool is_changed = false;
  for (const ChangedFile* file = pending_changes.files; file != nullptr; file = file->next) {
    for (const FileMapping* mapping = file->inode->mappings; mapping != nullptr;
         mapping = mapping->next_of_file) {
      if (mapping->can_change_file()) record_stores(*mapping, is_changed);
    }
  }
  return is_changed;
}

void record_entry_change(Inode& directory, std::string_view name, Inode* child) {
  DirectoryEntry& entry = directory.get_entry(name);
  for (Inode* inode : {&directory, entry.inode, child}) {
    if (inode != nullptr) mark_changed_inode(*inode);
  }
  if (entry.inode == child || directory.storage != Storage::kDisk ||
      !guest_configuration.settings.has_fault(ChoiceKind::kPowerLoss)) {
    return;
  }
  DirectoryChange*& last = pending_changes.last_directory_change;
  if (last == nullptr || last->change_id != get_change_id()) {
    auto* change = create_object<DirectoryChange>(get_change_id(), last);
    (last != nullptr ? last->next : pending_changes.first_directory_change) = change;
    last = change;
  }
  last->parts[last->part_count++] = {&directory, &entry, entry.inode, child};
  // A power loss may bring the replaced file back, so it keeps its content.
  if (entry.inode != nullptr) ++entry.inode->open_count;
}

void commit_changes(const Inode& inode, AddressRange offsets) {
  if (inode.storage != Storage::kDisk) return;
  if (inode.changed_file != nullptr) commit_pages(*inode.changed_file, offsets);
  if (guest_configuration.settings.file_system == FileSystemModel::kOrdered) {
    commit_all_directories();
  } else if (inode.is_directory()) {
    commit_directory(inode);
  }
}

void commit_all_changes() {
  commit_all_directories();
  for (ChangedFile* file = pending_changes.files; file != nullptr; file = file->next) {
    if (!file->inode->is_unused()) commit_pages(*file, FileContent::kAllOffsets);
  }
}

void mark_pages_clean(const Inode& inode, AddressRange offsets) {
  if (inode.changed_file == nullptr) return;
  for (PendingPage* page = inode.changed_file->pages; page != nullptr; page = page->next) {
    if (overlaps_page(offsets, *page)) page->is_dirty = false;
  }
}

const uint8_t* read_page(const FileContent& content, uint64_t offset, uint64_t size) {
  if (offset >= size) return nullptr;
  const FileContent::Extent extent =
      content.find_extent(offset, std::min(kPageSize, size - offset));
  if (extent.bytes == nullptr || extent.size == kPageSize) return extent.bytes;
  uint8_t* buffer = pending_changes.page_buffer.data();
  copy_bytes(buffer, extent.bytes, extent.size);
  clear_bytes(buffer + extent.size, kPageSize - extent.size);
  return buffer;
}

}  // namespace heddle::runtime
