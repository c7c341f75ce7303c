#include "runtime/guest/kernel/files/mapping_pages.h"

#include "runtime/guest/heap/mappings.h"
#include "runtime/guest/host_calls.h"
#include "runtime/guest/kernel/core/call_table.h"

namespace heddle::runtime {
namespace {

constexpr uint64_t kReadWriteFlags = PROT_READ | PROT_WRITE;
constexpr AddressRange kAllOffsets = FileContent::kAllOffsets;

// Any two mappings of a file that have needed the same pages before are aliased already.
bool needs_aliased_pages(const FileMapping& changed) {
  for (const FileMapping* other = changed.get_inode().mappings;
       other != nullptr && !changed.is_copy; other = other->next_of_file) {
    if (other != &changed && !other->is_copy &&
        (changed.can_change_file() || other->can_change_file()) &&
        intersect_ranges(changed.offsets, other->offsets).size() != 0) {
      return true;
    }
  }
  return false;
}

// Returns an address for `mapping` in a view of its input file, or 0.
uint64_t acquire_view(const FileMapping& mapping) {
  const FileContent& content = mapping.get_inode().content;
  if (mapping.protection == PageProtection::kReadWrite ||
      mapping.offsets.end > content.get_page_aligned_size()) {
    return 0;
  }
  // Each thread starts at its own view, so its addresses rarely depend on other threads.
  for (uint32_t count = 0; count < FileContent::kViewCount; ++count) {
    const uint64_t view =
        content.get_view_address((current_thread_id + count) % FileContent::kViewCount);
    if (view == 0) break;
    if (find_mapping({view + mapping.offsets.begin, view + mapping.offsets.end}) == nullptr) {
      call_service(Service::kAcquire, to_pointer(view - 1));
      set_page_protection({.address = view, .offsets = kAllOffsets}, mapping.offsets,
                          PageProtection::kReadWrite);
      return view + mapping.offsets.begin;
    }
  }
  return 0;
}

}  // namespace

AddressRange get_offsets_in_file(const FileMapping& mapping) {
  return {0, mapping.get_inode().content.get_page_aligned_size()};
}

void enforce_protection(const FileMapping& mapping, bool is_enforced) {
  using enum PageProtection;
  const AddressRange in_file = get_offsets_in_file(mapping);
  if (mapping.protection != kReadWrite || mapping.outdated_offsets != nullptr) {
    set_page_protection(mapping, in_file, is_enforced ? mapping.protection : kReadWrite);
  }
  set_page_protection(mapping, {in_file.end, kAllOffsets.end},
                      is_enforced ? kBeyondFile : kReadWrite);
}

bool replace_real_pages(FileMapping& mapping, int descriptor) {
  mapping.is_aliased = descriptor >= 0;
  const SystemCall call{SYS_mmap,
                        {mapping.address, mapping.offsets.size(), kReadWriteFlags,
                         MAP_FIXED | (mapping.is_aliased ? MAP_SHARED : kAnonymousFlags),
                         static_cast<uint64_t>(descriptor), mapping.offsets.begin}};
  if (static_cast<int64_t>(call_service(Service::kSystemCall, &call)) < 0) return false;
  mapping.get_inode().content.copy_to_memory(mapping.offsets, to_pointer(mapping.address), true);
  return true;
}

int64_t allocate_pages(FileMapping& mapping, uint64_t flags) {
  flags &= MAP_FIXED | MAP_FIXED_NOREPLACE;
  if (flags == MAP_FIXED) return replace_real_pages(mapping, -1) ? 0 : -ENOMEM;
  if (flags == 0) {
    mapping.address = acquire_view(mapping);
    if (mapping.address != 0) return 0;
  }
  const int64_t address =
      forward_call(SYS_mmap, {mapping.address, mapping.offsets.size(), kReadWriteFlags,
                              kAnonymousFlags | flags, UINT64_MAX});
  if (address < 0) return address;
  mapping.address = address;
  mapping.get_inode().content.copy_to_memory(mapping.offsets, to_pointer(address), true);
  return 0;
}

void check_end_of_mapping(const FileMapping& mapping) {
  call_service(Service::kRevokeAccess, to_pointer(mapping.address), mapping.offsets.size(), 1);
}

void free_pages(const FileMapping& mapping) {
  check_end_of_mapping(mapping);
  if (kInputFileMemory.contains(mapping.address)) {
    // The view can be mapped again, which happens after this call.
    set_page_protection(mapping, kAllOffsets, PageProtection::kNoAccess);
    call_service(Service::kRelease, mapping.get_bytes(0) - 1);
  } else {
    const SystemCall call{SYS_munmap, {mapping.address, mapping.offsets.size()}};
    if (!emulate_inherited_memory_call(call)) call_service(Service::kSystemCall, &call);
  }
}

void share_aliased_pages(FileMapping& changed) {
  Inode& inode = changed.get_inode();
  if (!needs_aliased_pages(changed)) return;
  copy_from_mappings(inode, kAllOffsets);
  inode.content.discard_views();
  const uint64_t descriptor = forward_call(SYS_memfd_create, {to_address("")});
  const auto share_pages = [&](FileMapping& mapping) {
    if (mapping.is_copy) return;
    const bool was_aliased = mapping.is_aliased;
    if (forward_call(SYS_ftruncate, {descriptor, kAllOffsets.end}) < 0 ||
        !replace_real_pages(mapping, descriptor)) {
      refuse_feature("overlapping shared mappings of a file on this machine");
    }
    enforce_protection(mapping, true);
    if (was_aliased) return;
    call_service(Service::kAliasPages, to_pointer(mapping.address), mapping.offsets.size(),
                 Word{to_address(&inode)} << 64 | mapping.offsets.begin);
  };
  // The first mapping of a page keeps the host's state of its locks and atomics.
  for (FileMapping* mapping = inode.mappings; mapping != nullptr; mapping = mapping->next_of_file) {
    if (mapping != &changed) share_pages(*mapping);
  }
  share_pages(changed);
  forward_call(SYS_close, {descriptor});
}

}  // namespace heddle::runtime
