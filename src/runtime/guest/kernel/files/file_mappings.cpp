#include "runtime/guest/kernel/files/file_mappings.h"

#include <sys/mman.h>

#include <algorithm>

#include "runtime/abi/transitions.h"
#include "runtime/guest/kernel/core/call_table.h"
#include "runtime/guest/kernel/descriptors/open_file.h"

namespace heddle::runtime {

// A shared or read-only mapping.
struct FileMapping {
  uint8_t* get_bytes(uint64_t offset) const { return to_pointer(address + offset - offsets.begin); }
  AddressRange get_addresses() const { return {address, address + offsets.size()}; }

  OpenFile* file;
  uint64_t address;
  AddressRange offsets;
  bool is_shared;
  bool is_writable;
  AddressRange removed_offsets{};  // Truncated pages, which the detector treats as freed.
  FileMapping* next_of_file = nullptr;
  FileMapping* next_of_thread = nullptr;
};

namespace {

constexpr uint64_t kReadWrite = PROT_READ | PROT_WRITE;

// The result's size is 0 if the ranges are disjoint.
AddressRange intersect_ranges(AddressRange left, AddressRange right) {
  const uint64_t begin = std::max(left.begin, right.begin);
  return {begin, std::max(begin, std::min(left.end, right.end))};
}

FileMapping*& get_mapping_list(uint64_t address) {
  const uint64_t thread = kAnonymousMappings.get_slot_index(address);
  return get_kernel_thread(thread < kMaxThreadCount ? thread : 0).mappings;
}

// Mappings of an input file can share addresses, so an exact match has priority.
FileMapping* find_mapping(AddressRange addresses) {
  FileMapping* result = nullptr;
  for (FileMapping* mapping = get_mapping_list(addresses.begin); mapping != nullptr;
       mapping = mapping->next_of_thread) {
    if (mapping->address == addresses.begin && mapping->offsets.size() == addresses.size())
      return mapping;
    if (intersect_ranges(mapping->get_addresses(), addresses).size() != 0) result = mapping;
  }
  return result;
}

void add_mapping(const FileMapping& value) {
  if (value.offsets.size() == 0) return;
  auto* mapping = create_object<FileMapping>(value);
  ++mapping->file->reference_count;
  mapping->next_of_file = std::exchange(mapping->file->inode->mappings, mapping);
  mapping->next_of_thread = std::exchange(get_mapping_list(mapping->address), mapping);
}

// Returns the first mapped pages after the end of the file.
AddressRange get_offsets_after_end(const FileMapping& mapping) {
  const uint64_t begin =
      std::max(align_up(mapping.file->inode->content.get_size(), kPageSize), mapping.offsets.begin);
  return intersect_ranges(mapping.offsets, {begin, begin + 16 * kPageSize});
}

// A real store to a page after the end of the file would have raised SIGBUS.
void check_unused_pages(const FileMapping& mapping, AddressRange offsets) {
  for (uint64_t offset = offsets.begin; offset < offsets.end; offset += sizeof(uint64_t)) {
    if (*reinterpret_cast<uint64_t*>(mapping.get_bytes(offset)) != 0) {
      report_crash(
          begin_message("an earlier store to a mapped page beyond the end of the file (SIGBUS)"));
    }
  }
}

// Mappings of an input file are left out, because they share their addresses.
void remove_pages(FileMapping& mapping, AddressRange offsets) {
  const AddressRange part = intersect_ranges(mapping.offsets, offsets);
  if (part.size() == 0 || kInputFileMemory.contains(mapping.address)) return;
  set_pages_freed(mapping.get_bytes(part.begin), part.size(), true);
  mapping.removed_offsets = {part.begin, std::max(part.end, mapping.removed_offsets.end)};
}

void restore_removed_pages(FileMapping& mapping, uint64_t end_offset) {
  const AddressRange part = intersect_ranges(mapping.removed_offsets, {0, end_offset});
  if (part.size() == 0) return;
  set_pages_freed(mapping.get_bytes(part.begin), part.size(), false);
  mapping.removed_offsets.begin = part.end;
}

// Turns the mapped pages at `addresses` into plain memory.
void detach_mappings(AddressRange addresses) {
  while (FileMapping* mapping = find_mapping(addresses)) {
    restore_removed_pages(*mapping, UINT64_MAX);
    mapping->removed_offsets = {};
    Inode& inode = *mapping->file->inode;
    const AddressRange part = intersect_ranges(mapping->get_addresses(), addresses);
    const uint64_t begin = mapping->offsets.begin + (part.begin - mapping->address);
    if (mapping->is_writable)
      inode.content.copy_from_memory({begin, begin + part.size()}, to_pointer(part.begin));
    if (mapping->is_writable) check_unused_pages(*mapping, get_offsets_after_end(*mapping));
    remove_node(inode.mappings, mapping, &FileMapping::next_of_file);
    remove_node(get_mapping_list(mapping->address), mapping, &FileMapping::next_of_thread);
    FileMapping upper = *mapping;
    upper.address = part.end;
    upper.offsets.begin = begin + part.size();
    mapping->offsets.end = begin;
    add_mapping(*mapping);
    add_mapping(upper);
    if (mapping->is_writable) inode.publish_change(true);
    mapping->file->drop_reference();
    if (kInputFileMemory.contains(addresses.begin)) return;
  }
}

bool has_writable_alias(const Inode& inode) {
  for (const FileMapping* writer = inode.mappings; writer != nullptr;
       writer = writer->next_of_file) {
    if (!writer->is_writable) continue;
    for (const FileMapping* other = inode.mappings; other != nullptr; other = other->next_of_file) {
      if (other != writer && intersect_ranges(writer->offsets, other->offsets).size() != 0)
        return true;
    }
  }
  return false;
}

// Copies cannot make a store through one address appear at another. If that is needed, a real
// memory file backs the mappings, and the schedule is not memoized.
void share_aliased_pages(Inode& inode) {
  if (!has_writable_alias(inode)) return;
  const AddressRange all_offsets{0, FileContent::kMaxSize};
  copy_from_mappings(inode, all_offsets);
  const uint64_t descriptor = forward_call(SYS_memfd_create, {to_address("")});
  for (const FileMapping* mapping = inode.mappings; mapping != nullptr;
       mapping = mapping->next_of_file) {
    if (kInputFileMemory.contains(mapping->address))
      refuse_feature("a writable mapping of an input file that is mapped already");
    if (forward_call(SYS_ftruncate, {descriptor, all_offsets.end}) < 0 ||
        forward_call(SYS_mmap, {mapping->address, mapping->offsets.size(), kReadWrite,
                                MAP_SHARED | MAP_FIXED, descriptor, mapping->offsets.begin}) < 0) {
      refuse_feature("overlapping shared mappings of a file on this machine");
    }
  }
  forward_call(SYS_close, {descriptor});
  copy_to_mappings(inode, all_offsets);
}

// Copies the file to new memory. Of `flags`, only those for the address matter.
int64_t create_mapping(FileMapping mapping, uint64_t flags) {
  Inode& inode = *mapping.file->inode;
  inode.clock.acquire();
  flags &= MAP_FIXED | MAP_FIXED_NOREPLACE;
  const std::span<uint8_t> input = inode.content.get_unchanged_input();
  if (!mapping.is_writable && !mapping.file->is_writable() && flags == 0 &&
      kInputFileMemory.contains(to_address(input.data())) &&
      mapping.offsets.end <= align_up(input.size(), kPageSize)) {
    mapping.address = to_address(input.data()) + mapping.offsets.begin;
  } else {
    const int64_t address = forward_call(
        SYS_mmap, {flags != 0 ? mapping.address : 0, mapping.offsets.size(), kReadWrite,
                   MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | flags, UINT64_MAX});
    if (address < 0) return address;
    mapping.address = address;
    copy_from_mappings(inode, mapping.offsets);
    inode.content.copy_to_memory(mapping.offsets, to_pointer(address));
  }
  if (inode.is_regular() && (mapping.is_shared || !mapping.is_writable)) {
    add_mapping(mapping);
    share_aliased_pages(inode);
  }
  return mapping.address;
}

int64_t map_memory(uint64_t address, uint64_t size, int protection, int flags, int descriptor,
                   uint64_t offset) {
  if (!has_modelled_files()) return kNotModelled;
  size = align_up(size, kPageSize);
  const bool is_fixed = (flags & MAP_FIXED) != 0 && address % kPageSize == 0;
  if ((flags & MAP_ANONYMOUS) != 0) {
    if (is_fixed) detach_mappings({address, address + size});
    return kNotModelled;
  }
  begin_descriptor_step(descriptor);
  if (offset % kPageSize != 0) return -EINVAL;
  OpenFile* file = find_file(descriptor);
  if (file == nullptr) return -EBADF;
  if (size == 0 || (flags & MAP_SHARED_VALIDATE) == 0) return -EINVAL;
  if (size > FileContent::kMaxSize) return -ENOMEM;
  if (offset > FileContent::kMaxSize - size) return -EOVERFLOW;
  const FileMapping mapping{file,
                            address,
                            {offset, offset + size},
                            (flags & MAP_SHARED) != 0,
                            (protection & PROT_WRITE) != 0};
  if (!file->is_readable() || (mapping.is_shared && mapping.is_writable && !file->is_writable()))
    return -EACCES;
  if (file->kind != FileKind::kFile && file->inode->device != Device::kZero) return -ENODEV;
  if (is_fixed) detach_mappings({address, address + size});
  return create_mapping(mapping, flags);
}

// Returns the mapping that the call applies to, after the call's step, or null.
FileMapping* begin_mapping_call(AddressRange addresses) {
  if (addresses.begin % kPageSize != 0 || find_mapping(addresses) == nullptr) return nullptr;
  begin_step(nullptr);
  return find_mapping(addresses);
}

int64_t unmap_memory(uint64_t address, uint64_t size) {
  const AddressRange addresses{address, address + align_up(size, kPageSize)};
  if (begin_mapping_call(addresses) != nullptr) detach_mappings(addresses);
  return kInputFileMemory.contains(address) ? 0 : kNotModelled;
}

// The memory stays writable, because the model updates it.
int64_t protect_memory(uint64_t address, uint64_t size, int protection) {
  const AddressRange addresses{address, address + align_up(size, kPageSize)};
  FileMapping* mapping = begin_mapping_call(addresses);
  if (mapping == nullptr) return kNotModelled;
  if ((protection & PROT_WRITE) == 0 || mapping->is_writable) return 0;
  if (!mapping->is_shared) {
    if (kInputFileMemory.contains(address))
      refuse_feature("mprotect of a mapped input file; map it with PROT_WRITE");
    detach_mappings(addresses);
    return 0;
  }
  if (!mapping->file->is_writable()) return -EACCES;
  mapping->is_writable = true;
  share_aliased_pages(*mapping->file->inode);
  return 0;
}

int64_t remap_memory(uint64_t address, uint64_t old_size, uint64_t new_size, int flags) {
  old_size = align_up(old_size, kPageSize);
  new_size = align_up(new_size, kPageSize);
  const FileMapping* mapping = begin_mapping_call({address, address + old_size});
  if (mapping == nullptr) return kNotModelled;
  if (new_size == 0) return -EINVAL;
  if ((flags & ~MREMAP_MAYMOVE) != 0) refuse_feature("mremap of a file to a fixed address");
  if (new_size == old_size) return address;
  if (new_size > old_size && flags == 0) return -ENOMEM;
  FileMapping moved = *mapping;
  const FileReference reference(*moved.file);
  const AddressRange removed{address + (new_size < old_size ? new_size : 0), address + old_size};
  detach_mappings(removed);
  if (!kInputFileMemory.contains(address))
    forward_call(SYS_munmap, {removed.begin, removed.size()});
  if (new_size < old_size) return address;
  moved.offsets.begin += address - moved.address;
  moved.offsets.end = moved.offsets.begin + new_size;
  return create_mapping(moved, 0);
}

// Discarded pages of a file keep their content.
int64_t advise_memory(uint64_t address, uint64_t size, int advice) {
  if (advice != MADV_DONTNEED && advice != MADV_REMOVE) return kNotModelled;
  if (find_mapping({address, address + size}) == nullptr) return kNotModelled;
  if (advice == MADV_REMOVE) refuse_feature("madvise with MADV_REMOVE");
  return 0;
}

int synchronize_memory(uint64_t address, uint64_t /*size*/, int flags) {
  const int mode = flags & ~MS_INVALIDATE;
  return address % kPageSize == 0 && (mode == 0 || mode == MS_SYNC || mode == MS_ASYNC) ? 0
                                                                                        : -EINVAL;
}

constexpr ModelledCall kMappingTable[] = {
    HEDDLE_CALL(mmap, kThread, map_memory),         HEDDLE_CALL(munmap, kThread, unmap_memory),
    HEDDLE_CALL(mprotect, kThread, protect_memory), HEDDLE_CALL(mremap, kThread, remap_memory),
    HEDDLE_CALL(madvise, kThread, advise_memory),   HEDDLE_CALL(msync, kThread, synchronize_memory),
};

}  // namespace

constinit const CallList kMappingCalls = kMappingTable;

void copy_from_mappings(Inode& inode, AddressRange range) {
  for (const FileMapping* mapping = inode.mappings; mapping != nullptr;
       mapping = mapping->next_of_file) {
    const AddressRange part = intersect_ranges(mapping->offsets, range);
    if (mapping->is_writable) inode.content.copy_from_memory(part, mapping->get_bytes(part.begin));
  }
}

void copy_to_mappings(const Inode& inode, AddressRange range) {
  for (const FileMapping* mapping = inode.mappings; mapping != nullptr;
       mapping = mapping->next_of_file) {
    const AddressRange part =
        intersect_ranges(mapping->offsets, intersect_ranges(range, {0, inode.content.get_size()}));
    // A mapping of an input file can be the source of the copy.
    for (uint64_t offset = part.begin; offset < part.end;) {
      const FileContent::Extent extent = inode.content.find_extent(offset, part.end - offset);
      if (extent.bytes == nullptr) {
        clear_bytes(mapping->get_bytes(offset), extent.size);
      } else {
        copy_bytes(mapping->get_bytes(offset), extent.bytes, extent.size);
      }
      offset += extent.size;
    }
  }
}

void check_mapped_bytes(const Inode& inode, AddressRange range, bool is_write) {
  for (const FileMapping* mapping = inode.mappings; mapping != nullptr;
       mapping = mapping->next_of_file) {
    const AddressRange part = intersect_ranges(mapping->offsets, range);
    (is_write ? heddle_check_write : heddle_check_read)(mapping->get_bytes(part.begin),
                                                        part.size());
  }
}

void resize_file(Inode& inode, uint64_t size) {
  const uint64_t old_size = inode.content.get_size();
  for (FileMapping* mapping = inode.mappings; mapping != nullptr; mapping = mapping->next_of_file) {
    restore_removed_pages(*mapping, align_up(size, kPageSize));
    AddressRange part = intersect_ranges(mapping->offsets, {size, old_size});
    clear_bytes(mapping->get_bytes(part.begin), part.size());
    if (size > old_size) {
      part = intersect_ranges(get_offsets_after_end(*mapping), {0, align_up(size, kPageSize)});
      check_unused_pages(*mapping, part);
    }
    heddle_check_write(mapping->get_bytes(part.begin), part.size());
    remove_pages(*mapping, {align_up(size, kPageSize), align_up(old_size, kPageSize)});
  }
  inode.content.set_size(size);
}

}  // namespace heddle::runtime
