#include "runtime/guest/kernel/files/file_mappings.h"

#include "runtime/guest/heap/mappings.h"
#include "runtime/guest/host_calls.h"

namespace heddle::runtime {
namespace {

constexpr std::array<uint8_t, kPageSize> kZeroPage{};

// Unlike memcmp, it is no checked access.
bool has_equal_bytes(const uint8_t* left, const uint8_t* right, uint64_t size) {
  using Block [[gnu::vector_size(32), gnu::aligned(1), gnu::may_alias]] = uint64_t;
  Block block_difference{};
  uint64_t offset = 0;
  for (; offset + sizeof(Block) <= size; offset += sizeof(Block)) {
    block_difference |= *reinterpret_cast<const Block*>(left + offset) ^
                        *reinterpret_cast<const Block*>(right + offset);
  }
  uint64_t difference =
      block_difference[0] | block_difference[1] | block_difference[2] | block_difference[3];
  for (; offset < size; ++offset) difference |= left[offset] ^ right[offset];
  return difference == 0;
}

FileMapping*& get_mapping_list(uint64_t address) {
  const uint64_t thread = kAnonymousMappings.get_slot_index(address);
  return get_kernel_thread(thread < kMaxThreadCount ? thread : 0).mappings;
}

// The model could change only the current process's version of the pages.
void refuse_inherited_copy(const FileMapping& mapping, AddressRange offsets) {
  if (mapping.is_copy && intersect_ranges(mapping.offsets, offsets).size() != 0 &&
      find_inheritance(mapping.get_addresses()) != Inheritance::kNone) {
    refuse_feature("a change of a file with a writable private mapping that a child has inherited");
  }
}

void outdate_page(FileMapping& mapping, AddressRange page) {
  if (mapping.outdated_offsets != nullptr && mapping.outdated_offsets->contains(page.begin)) return;
  if (mapping.protection != PageProtection::kNoAccess && !has_file_content(mapping, page)) return;
  if (mapping.matching_offsets == nullptr) mapping.matching_offsets = create_object<OffsetSet>();
  mapping.matching_offsets->insert(page);
}

void protect_outdated_pages(FileMapping& mapping) {
  if (mapping.matching_offsets == nullptr) return;
  for (AddressRange page{0, mapping.offsets.begin};
       (page.begin = mapping.matching_offsets->find_next_offset(page.end, true)) <
       mapping.offsets.end;) {
    page.end = page.begin + kPageSize;
    if (mapping.protection != PageProtection::kNoAccess && has_file_content(mapping, page))
      continue;
    if (mapping.outdated_offsets == nullptr) mapping.outdated_offsets = create_object<OffsetSet>();
    mapping.outdated_offsets->insert(page);
    set_page_protection(mapping, page, PageProtection::kOutdated);
  }
  mapping.matching_offsets->erase(mapping.offsets);
}

}  // namespace

bool has_file_content(const FileMapping& mapping, AddressRange page) {
  while (page.size() != 0) {
    const auto [expected, size] = mapping.get_inode().content.find_extent(page.begin, page.size());
    const uint8_t* bytes = mapping.get_bytes(page.begin);
    if (!has_equal_bytes(bytes, expected != nullptr ? expected : kZeroPage.data(), size))
      return false;
    page.begin += size;
  }
  return true;
}

FileMapping* find_mapping(AddressRange addresses) {
  FileMapping* result = nullptr;
  for (FileMapping* mapping = get_mapping_list(addresses.begin);
       mapping != nullptr && addresses.begin < addresses.end; mapping = mapping->next_of_thread) {
    if (intersect_ranges(mapping->get_addresses(), addresses).size() == 0) continue;
    result = mapping;
    addresses.end = mapping->address;
  }
  return result;
}

FileMapping& add_mapping(const FileMapping& value) {
  auto* mapping = create_object<FileMapping>(value);
  mapping->users = nullptr;
  for (const MappingUser* user = value.users; user != nullptr; user = user->next)
    mapping->add_user(user->process, *user->file);
  if (value.users == nullptr) mapping->add_user(get_current_process(), *value.file);
  mapping->next_of_file = std::exchange(mapping->get_inode().mappings, mapping);
  mapping->next_of_thread = std::exchange(get_mapping_list(mapping->address), mapping);
  return *mapping;
}

void remove_mapping(FileMapping& mapping) {
  remove_node(mapping.get_inode().mappings, &mapping, &FileMapping::next_of_file);
  remove_node(get_mapping_list(mapping.address), &mapping, &FileMapping::next_of_thread);
  mapping.remove_user(*mapping.users);
}

void set_page_protection(const FileMapping& mapping, AddressRange offsets,
                         PageProtection protection) {
  const AddressRange part = intersect_ranges(mapping.offsets, offsets);
  if (part.size() == 0) return;
  call_service(Service::kProtectPages, mapping.get_bytes(part.begin), part.size(),
               static_cast<Word>(protection));
}

void access_mapping(const FileMapping& mapping, AddressRange offsets, bool is_write) {
  const AddressRange part = intersect_ranges(mapping.offsets, offsets);
  if (part.size() == 0) return;
  call_service(Service::kAccessMapping, mapping.get_bytes(part.begin), part.size(),
               is_write ? 1 : 0);
}

void reload_mapping(const FileMapping& mapping, AddressRange offsets) {
  const AddressRange part = intersect_ranges(mapping.offsets, offsets);
  access_mapping(mapping, part, true);
  mapping.get_inode().content.copy_to_memory(part, mapping.get_bytes(part.begin), false);
}

void copy_from_mappings(Inode& inode, AddressRange offsets) {
  for (const FileMapping* mapping = inode.mappings; mapping != nullptr;
       mapping = mapping->next_of_file) {
    if (!mapping->can_change_file()) continue;
    const AddressRange part = intersect_ranges(mapping->offsets, offsets);
    inode.content.copy_from_memory(part, mapping->get_bytes(part.begin));
  }
}

void read_from_mappings(Inode& inode, AddressRange offsets) {
  for (const FileMapping* mapping = inode.mappings; mapping != nullptr;
       mapping = mapping->next_of_file) {
    if (mapping->can_change_file()) access_mapping(*mapping, offsets, false);
  }
  copy_from_mappings(inode, offsets);
}

uint64_t fill_mapped_holes(Inode& inode, uint64_t max_size) {
  FileContent& content = inode.content;
  uint64_t unexamined_size = 0;
  for (const FileMapping* mapping = inode.mappings; mapping != nullptr;
       mapping = mapping->next_of_file) {
    if (!mapping->can_change_file()) continue;
    const uint64_t end = std::min(mapping->offsets.end, content.get_size());
    for (AddressRange hole{0, mapping->offsets.begin};
         (hole.begin = content.find_next_offset(hole.end, true)) < end;) {
      hole.end = std::min(content.find_next_offset(hole.begin, false), end);
      const uint64_t size = std::min(align_up(hole.size(), kPageSize), max_size);
      content.copy_from_memory({hole.begin, hole.begin + size}, mapping->get_bytes(hole.begin));
      max_size -= size;
      unexamined_size += align_up(hole.size(), kPageSize) - size;
    }
  }
  return unexamined_size;
}

void outdate_private_pages(const Inode& inode, AddressRange offsets) {
  for (FileMapping* mapping = inode.mappings; mapping != nullptr; mapping = mapping->next_of_file) {
    if (!mapping->is_copy) continue;
    refuse_inherited_copy(*mapping, offsets);
    const AddressRange part = intersect_ranges(mapping->offsets, offsets);
    const uint64_t end =
        part.size() != 0 ? std::min(part.end, inode.content.get_page_aligned_size()) : 0;
    for (uint64_t offset = part.begin & -kPageSize; offset < end; offset += kPageSize) {
      outdate_page(*mapping, {offset, offset + kPageSize});
    }
  }
}

void update_mappings(const Inode& inode, AddressRange offsets, uint64_t old_size) {
  const uint64_t old_end = align_up(old_size, kPageSize);
  const uint64_t new_end = inode.content.get_page_aligned_size();
  const AddressRange resized_pages{std::min(old_end, new_end), std::max(old_end, new_end)};
  for (FileMapping* mapping = inode.mappings; mapping != nullptr; mapping = mapping->next_of_file) {
    refuse_inherited_copy(*mapping, resized_pages);
    protect_outdated_pages(*mapping);
    reload_mapping(*mapping, mapping->is_copy ? intersect_ranges(offsets, resized_pages) : offsets);
    if (mapping->outdated_offsets != nullptr) mapping->outdated_offsets->erase(resized_pages);
    set_page_protection(*mapping, resized_pages,
                        new_end > old_end ? mapping->protection : PageProtection::kBeyondFile);
  }
}

}  // namespace heddle::runtime
