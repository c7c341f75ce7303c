// mmap and its relatives, as far as they apply to mappings of files.

#include <sys/mman.h>
#include <sys/single_threaded.h>

#include "runtime/guest/heap/mappings.h"
#include "runtime/guest/host_calls.h"
#include "runtime/guest/kernel/core/call_table.h"
#include "runtime/guest/kernel/faults/crash_points.h"
#include "runtime/guest/kernel/faults/durability.h"
#include "runtime/guest/kernel/files/file_mappings.h"
#include "runtime/guest/kernel/files/file_order.h"
#include "runtime/guest/kernel/files/mapping_pages.h"
#include "runtime/guest/kernel/files/stored_file.h"
#include "runtime/guest/kernel/io_ring/io_ring.h"
#include "runtime/guest/sanitizer/shared_stores.h"

namespace heddle::runtime {
namespace {

PageProtection to_page_protection(int flags) {
  if ((flags & PROT_WRITE) != 0) return PageProtection::kReadWrite;
  return flags != PROT_NONE ? PageProtection::kReadOnly : PageProtection::kNoAccess;
}

// Shortens `mapping` to end at `address`, and returns a new mapping for the rest.
FileMapping& split_mapping(FileMapping& mapping, uint64_t address) {
  FileMapping upper = mapping;
  upper.address = address;
  mapping.offsets.end = upper.offsets.begin += address - mapping.address;
  return add_mapping(upper);
}

// Calls visit_mapping(FileMapping&) for each mapping in `addresses`, after splitting those that
// extend beyond it, and visit_gap(AddressRange) for the other memory. Both return 0, or an error
// that ends the iteration and is its result.
int64_t visit_address_range(AddressRange addresses, auto visit_mapping, auto visit_gap) {
  while (FileMapping* mapping = find_mapping(addresses)) {
    if (mapping->address < addresses.begin) mapping = &split_mapping(*mapping, addresses.begin);
    if (mapping->get_addresses().end > addresses.end) split_mapping(*mapping, addresses.end);
    if (addresses.begin < mapping->address) {
      if (const int64_t error = visit_gap({addresses.begin, mapping->address})) return error;
    }
    addresses.begin = mapping->get_addresses().end;
    if (const int64_t error = visit_mapping(*mapping)) return error;
  }
  return addresses.size() != 0 ? visit_gap(addresses) : 0;
}

// Makes the step of a call that involves a mapping of a file. Returns false for any other call.
bool begin_mapping_call(AddressRange addresses) {
  if (addresses.begin % kPageSize != 0 || find_mapping(addresses) == nullptr) return false;
  begin_step(nullptr);
  return true;
}

// Executes the system call `number`, with `visit_mapping` for the mappings of files in its range.
int64_t run_range_call(uint64_t number, uint64_t address, uint64_t size, uint64_t argument,
                       auto visit_mapping) {
  const AddressRange addresses{address, address + align_up(size, kPageSize)};
  if (!begin_mapping_call(addresses)) return kNotModelled;
  return visit_address_range(addresses, visit_mapping, [&](AddressRange gap) {
    return forward_call(number, {gap.begin, gap.size(), argument});
  });
}

// Makes the stores to a mapping part of the file, before the mapping ceases to be writable.
void flush_mapping(const FileMapping& mapping) {
  if (!mapping.can_change_file()) return;
  Inode& inode = mapping.get_inode();
  inode.content.copy_from_memory(mapping.offsets, to_pointer(mapping.address));
  publish_content_change(
      inode, {.properties = kMappedStoreProperty, .old_size = inode.content.get_size()});
}

// Turns the pages of a mapping into plain memory.
void detach_mapping(FileMapping& mapping) {
  flush_mapping(mapping);
  enforce_protection(mapping, false);
  report_mapping_change(mapping.get_addresses(), MappingChange::kFree);
  remove_mapping(mapping);
}

// The pages stay until the last process has unmapped them.
int64_t unmap_file(FileMapping& mapping) {
  MappingUser* user = mapping.find_user();
  if (user == nullptr) return 0;
  if (mapping.users->next != nullptr) {
    if (mapping.can_change_file())
      publish_content_change(
          mapping.get_inode(),
          {.properties = kMappedStoreProperty, .old_size = mapping.get_inode().content.get_size()});
    mapping.remove_user(*user);
    mapping.unmapping_clock.release();
    report_mapping_change(mapping.get_addresses(), MappingChange::kLeave);
    return 0;
  }
  mapping.unmapping_clock.acquire();
  detach_mapping(mapping);
  free_pages(mapping);
  return 0;
}

// Prepares for MAP_FIXED. `replacement` is null for anonymous memory.
void detach_replaced_mappings(AddressRange addresses, const FileMapping* replacement) {
  if (find_inheritance(addresses) != Inheritance::kNone)
    refuse_feature("mmap over memory that a fork has inherited");
  const auto visit_mapping = [&](FileMapping& mapping) {
    if (mapping.has_other_process())
      refuse_feature("mmap over a mapping that another process has too");
    // Other threads may go on using pages that keep their content.
    const bool keeps_content = replacement != nullptr && replacement->is_shared &&
                               mapping.is_shared &&
                               &replacement->get_inode() == &mapping.get_inode() &&
                               replacement->get_bytes(0) == mapping.get_bytes(0);
    if (!keeps_content) check_end_of_mapping(mapping);
    mapping.get_inode().content.discard_views();
    detach_mapping(mapping);
    return 0;
  };
  visit_address_range(addresses, visit_mapping, [](AddressRange gap) {
    return call_service(Service::kDiscardPages, to_pointer(gap.begin), gap.size());
  });
}

// Two addresses for one page would prevent memoization. So a process joins another one's equal
// writable mapping, at the same address. Returns null if there is none.
FileMapping* find_joinable_mapping(const FileMapping& mapping) {
  if (!guest_process.has_forked || !mapping.can_change_file()) return nullptr;
  FileMapping* other = mapping.get_inode().mappings;
  while (other != nullptr && !(other->can_change_file() && other->offsets == mapping.offsets &&
                               other->find_user() == nullptr))
    other = other->next_of_file;
  return other;
}

// The mapping starts with `private_bytes` instead of the file's content.
int64_t create_mapping(FileMapping mapping, uint64_t flags,
                       std::span<const uint8_t> private_bytes = {}) {
  Inode& inode = mapping.get_inode();
  observe_file(inode, kMappedStoreProperty, mapping.offsets);
  if (FileMapping* other = (flags & (MAP_FIXED | MAP_FIXED_NOREPLACE)) == 0
                               ? find_joinable_mapping(mapping)
                               : nullptr) {
    other->add_user(get_current_process(), *mapping.file);
    report_mapping_change(other->get_addresses(), MappingChange::kJoin);
    return other->address;
  }

  if (mapping.can_change_file()) watch_mapped_stores(inode);
  copy_from_mappings(inode, mapping.offsets);
  if (const int64_t error = allocate_pages(mapping, flags)) return error;
  copy_bytes(to_pointer(mapping.address), private_bytes.data(), private_bytes.size());
  FileMapping& added = add_mapping(mapping);
  if (added.is_shared && added.file->is_writable()) record_shared_mapping(added.get_addresses());
  // Several processes may each ask for the same fixed address.
  if ((flags & (MAP_FIXED | MAP_FIXED_NOREPLACE)) == 0)
    report_mapping_change(added.get_addresses(), MappingChange::kCreate);
  enforce_protection(added, true);
  share_aliased_pages(added);
  return mapping.address;
}

int64_t map_anonymous_pages(AddressRange addresses, uint64_t protection, uint64_t flags) {
  const SystemCall call{SYS_mmap,
                        {addresses.begin, addresses.size(), protection, flags, UINT64_MAX}};
  if ((flags & (MAP_FIXED | MAP_FIXED_NOREPLACE)) != MAP_FIXED ||
      addresses.begin % kPageSize != 0 || find_mapping(addresses) == nullptr) {
    const int64_t address = forward_call(SYS_mmap, std::to_array(call.arguments));
    // Several processes may each ask for the same fixed address.
    if (guest_process.has_forked && address > 0 && (flags & (MAP_FIXED | MAP_FIXED_NOREPLACE)) == 0)
      call_service(Service::kClaimPages, to_pointer(address), addresses.size());
    return address;
  }
  detach_replaced_mappings(addresses, nullptr);
  return call_service(Service::kSystemCall, &call);
}

int64_t map_anonymous_memory(AddressRange addresses, uint64_t protection, uint64_t flags) {
  const int64_t address = map_anonymous_pages(addresses, protection, flags);
  if (address > 0 && (flags & MAP_SHARED) != 0)
    record_shared_mapping({static_cast<uint64_t>(address), address + addresses.size()});
  return address;
}

int64_t map_memory(uint64_t address, uint64_t size, int protection, int flags, int descriptor,
                   uint64_t offset) {
  if (!has_modelled_files()) return kNotModelled;
  if ((flags & MAP_ANONYMOUS) == 0) begin_descriptor_step(descriptor);
  if (offset % kPageSize != 0) return -EINVAL;
  if (size > kGuestMemory.end) return -ENOMEM;
  size = align_up(size, kPageSize);
  // The kernel may ignore a hint, and allocators give low ones, where guest memory cannot be.
  if ((flags & (MAP_FIXED | MAP_FIXED_NOREPLACE)) == 0 && !kGuestMemory.contains(address))
    address = 0;
  const AddressRange addresses{address, address + size};
  if ((flags & MAP_ANONYMOUS) != 0) return map_anonymous_memory(addresses, protection, flags);
  OpenFile* file = find_file(descriptor);
  if (file == nullptr) return -EBADF;
  if (file->kind == FileKind::kRing) return map_ring(*file, size, flags, offset);
  if (size == 0 || (flags & MAP_SHARED_VALIDATE) == 0) return -EINVAL;
  if (size > FileContent::kMaxSize) return -ENOMEM;
  if (offset > FileContent::kMaxSize - size) return -EOVERFLOW;
  const bool is_shared = (flags & MAP_SHARED) != 0;
  const FileMapping mapping{.file = file,
                            .address = address,
                            .offsets = {offset, offset + size},
                            .protection = to_page_protection(protection),
                            .is_shared = is_shared,
                            .is_copy = !is_shared && (protection & PROT_WRITE) != 0};
  if (!file->is_readable() || (mapping.can_change_file() && !file->is_writable())) return -EACCES;
  if (file->inode->device == Device::kZero) {
    return map_anonymous_memory(addresses, protection,
                                (is_shared ? MAP_SHARED | MAP_ANONYMOUS : kAnonymousFlags) |
                                    (flags & (MAP_FIXED | MAP_FIXED_NOREPLACE)));
  }
  if (file->kind != FileKind::kFile) return -ENODEV;
  if ((flags & (MAP_FIXED | MAP_FIXED_NOREPLACE)) == MAP_FIXED) {
    if (address % kPageSize != 0) return -EINVAL;
    if (address < kGuestMemory.begin) refuse_feature("mmap at a low address");
    if (!kGuestMemory.contains(addresses.end)) return -ENOMEM;
    detach_replaced_mappings(addresses, &mapping);
  }
  return create_mapping(mapping, flags);
}

int64_t unmap_memory(uint64_t address, uint64_t size) {
  if (unmap_ring(address)) return 0;
  const int64_t result = run_range_call(SYS_munmap, address, size, 0, unmap_file);
  // The call happens before the next mapping of its addresses, so the other order needs a schedule.
  if (result == kNotModelled && __libc_single_threaded == 0) begin_step(nullptr);
  record_unmapped_pages({address, address + align_up(size, kPageSize)});
  return result;
}

void refuse_outdated_pages(const FileMapping& mapping) {
  if (mapping.outdated_offsets == nullptr) return;
  refuse_feature("mprotect or mremap of a writable private mapping whose file has changed");
}

int64_t protect_mapping(FileMapping& mapping, PageProtection protection) {
  if (protection == mapping.protection) return 0;
  const bool is_writable = protection == PageProtection::kReadWrite;
  if (is_writable && mapping.is_shared && !mapping.file->is_writable()) return -EACCES;
  if (mapping.has_other_process() ||
      find_inheritance(mapping.get_addresses()) == Inheritance::kCopied)
    refuse_feature("mprotect of a mapping that another process has too");
  refuse_outdated_pages(mapping);
  flush_mapping(mapping);
  mapping.protection = protection;
  set_page_protection(mapping, get_offsets_in_file(mapping), protection);
  if (!is_writable) return 0;
  mapping.get_inode().content.discard_views();
  mapping.is_copy = !mapping.is_shared;
  if (mapping.is_shared) {
    watch_mapped_stores(mapping.get_inode());
    share_aliased_pages(mapping);
  } else if (mapping.is_aliased) {
    copy_from_mappings(mapping.get_inode(), mapping.offsets);
    if (!replace_real_pages(mapping, -1)) return -ENOMEM;
    enforce_protection(mapping, true);
  }
  return 0;
}

int64_t protect_memory(uint64_t address, uint64_t size, int flags) {
  if ((flags & ~(PROT_READ | PROT_WRITE | PROT_EXEC)) != 0) return kNotModelled;
  const int64_t result = run_range_call(
      SYS_mprotect, address, size, flags,
      [&](FileMapping& mapping) { return protect_mapping(mapping, to_page_protection(flags)); });
  if (result == kNotModelled && __libc_single_threaded == 0) begin_step(nullptr);
  if (result == 0 || result == kNotModelled)
    check_revoked_accesses({address, address + size}, flags);
  return result;
}

// Moves the mappings at `addresses`, which `moved` describes with its new size. An empty range
// makes a second mapping of the same pages.
int64_t move_mapping(AddressRange addresses, const FileMapping& moved) {
  const FileReference reference(*moved.file);
  const auto reject_gap = [](AddressRange /*gap*/) { return -EFAULT; };
  if (!moved.is_copy) {
    // Unmapping comes first, since the two mappings would otherwise be aliases.
    const int64_t error = visit_address_range(addresses, unmap_file, reject_gap);
    return error != 0 ? error : create_mapping(moved, 0);
  }
  const AddressRange offsets = intersect_ranges(
      {moved.offsets.begin, moved.offsets.begin + addresses.size()}, get_offsets_in_file(moved));
  set_page_protection(moved, offsets, PageProtection::kReadWrite);
  const int64_t address = create_mapping(moved, 0, {to_pointer(addresses.begin), offsets.size()});
  if (address >= 0) visit_address_range(addresses, unmap_file, reject_gap);
  return address;
}

// Returns whether the addresses of `extension` were free.
bool extend_in_place(const FileMapping& extension) {
  if (find_mapping(extension.get_addresses()) != nullptr) return false;
  // The unmapped part of a view is still mapped for the real kernel.
  FileContent& content = extension.get_inode().content;
  const bool is_in_view = kInputFileMemory.contains(extension.address) &&
                          content.get_view_address(0) != 0 &&
                          extension.offsets.end <= content.get_page_aligned_size();
  if (is_in_view) content.discard_views();
  return create_mapping(extension, is_in_view ? MAP_FIXED : MAP_FIXED_NOREPLACE) >= 0;
}

int64_t remap_memory(uint64_t address, uint64_t old_size, uint64_t new_size, int flags) {
  old_size = align_up(old_size, kPageSize);
  new_size = align_up(new_size, kPageSize);
  if (!begin_mapping_call({address, address + 1})) return kNotModelled;
  const FileMapping* mapping = find_mapping({address, address + 1});
  const MappingUser* user = mapping != nullptr ? mapping->find_user() : nullptr;
  if (user == nullptr) return -EFAULT;
  if (new_size == 0 || (old_size == 0 && !mapping->is_shared)) return -EINVAL;
  if ((flags & ~MREMAP_MAYMOVE) != 0) refuse_feature("mremap of a file to a fixed address");
  if (new_size <= old_size) {
    visit_address_range({address + new_size, address + old_size}, unmap_file, [](AddressRange gap) {
      return forward_call(SYS_munmap, {gap.begin, gap.size()});
    });
    return address;
  }
  if (new_size > FileContent::kMaxSize) return -ENOMEM;
  FileMapping moved = *mapping;
  moved.offsets.begin += address - std::exchange(moved.address, address);
  moved.offsets.end = moved.offsets.begin + new_size;
  moved.is_aliased = false;
  moved.file = user->file;
  moved.users = nullptr;
  if (flags != 0) {
    refuse_outdated_pages(moved);
    return move_mapping({address, address + old_size}, moved);
  }
  moved.address += old_size;
  moved.offsets.begin += old_size;
  moved.outdated_offsets = nullptr;
  return extend_in_place(moved) ? static_cast<int64_t>(address) : -ENOMEM;
}

int64_t advise_mapping(const FileMapping& mapping, int advice) {
  if (advice == MADV_FREE) return -EINVAL;
  if (advice == MADV_REMOVE) {
    if (!mapping.is_shared || !mapping.file->is_writable()) return -EACCES;
    if (has_crash_faults()) {
      offer_crash_before_call({&mapping.get_inode()});
      track_file(mapping.get_inode());
    }
    punch_hole(mapping.get_inode(), mapping.offsets);
  } else if (mapping.is_copy) {
    observe_file(mapping.get_inode(), kMappedStoreProperty, mapping.offsets);
    copy_from_mappings(mapping.get_inode(), mapping.offsets);
    reload_mapping(mapping, get_offsets_in_file(mapping));
    if (mapping.outdated_offsets == nullptr) return 0;
    mapping.outdated_offsets->erase(mapping.offsets);
    set_page_protection(mapping, get_offsets_in_file(mapping), mapping.protection);
  }
  return 0;
}

int64_t advise_memory(uint64_t address, uint64_t size, int advice) {
  constexpr int kDiscardLockedAdvice = 24;  // MADV_DONTNEED_LOCKED, from Linux 5.18.
  if (advice == kDiscardLockedAdvice) advice = MADV_DONTNEED;
  if (advice != MADV_DONTNEED && advice != MADV_REMOVE && advice != MADV_FREE) return kNotModelled;
  // Discarded pages of a file keep their content, so that call needs no step.
  if (const FileMapping* mapping = find_mapping({address, address + 1});
      advice == MADV_DONTNEED && mapping != nullptr && !mapping->is_copy &&
      address % kPageSize == 0 && size <= mapping->get_addresses().end - address) {
    return 0;
  }
  return run_range_call(SYS_madvise, address, size, advice, [&](const FileMapping& mapping) {
    return advise_mapping(mapping, advice);
  });
}

int synchronize_memory(uint64_t address, uint64_t size, int flags) {
  const int mode = flags & ~MS_INVALIDATE;
  if (address % kPageSize != 0 || (mode != 0 && mode != MS_SYNC && mode != MS_ASYNC))
    return -EINVAL;
  AddressRange addresses{address, address + align_up(size, kPageSize)};
  // Without faults the call has no effect, and so no step.
  if (mode != MS_SYNC || !has_faults() || !begin_mapping_call(addresses)) return 0;
  while (const FileMapping* mapping = find_mapping(addresses)) {
    const AddressRange part = intersect_ranges(mapping->get_addresses(), addresses);
    const uint64_t offset = mapping->offsets.begin + (part.begin - mapping->address);
    addresses.begin = part.end;
    if (!mapping->is_shared || !mapping->file->is_writable()) continue;
    if (const int error = synchronize_inode(mapping->get_inode(), {offset, offset + part.size()}))
      return error;
  }
  return 0;
}

constexpr ModelledCall kMappingTable[] = {
    HEDDLE_CALL(mmap, kThread, map_memory),         HEDDLE_CALL(munmap, kThread, unmap_memory),
    HEDDLE_CALL(mprotect, kThread, protect_memory), HEDDLE_CALL(mremap, kThread, remap_memory),
    HEDDLE_CALL(madvise, kThread, advise_memory),   HEDDLE_CALL(msync, kThread, synchronize_memory),
};

}  // namespace

constinit const CallList kMappingCalls = kMappingTable;

void inherit_mappings(ProcessId child) {
  for_each_mapping([&](FileMapping& mapping) {
    const MappingUser* user = mapping.find_user();
    if (user != nullptr) mapping.add_user(child, *user->file);
    call_service(Service::kInheritPages, to_pointer(mapping.address), mapping.offsets.size(),
                 user != nullptr && mapping.is_copy ? 0 : 1);
  });
}

void release_mappings() { for_each_mapping(unmap_file); }

}  // namespace heddle::runtime
