// The real pages behind a FileMapping: their allocation, protection and aliasing.
#pragma once

#include <sys/mman.h>

#include "runtime/guest/kernel/files/file_mappings.h"

namespace heddle::runtime {

inline constexpr uint64_t kAnonymousFlags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;

AddressRange get_offsets_in_file(const FileMapping& mapping);

// Gives the pages of a mapping their protection, or makes them all writable again.
void enforce_protection(const FileMapping& mapping, bool is_enforced);

// Replaces the real pages of a mapping by those of the real file `descriptor`, or by anonymous ones
// if that is -1, and fills them. The race detector sees no access. Returns whether it has
// succeeded.
bool replace_real_pages(FileMapping& mapping, int descriptor);

// Gives `mapping` writable pages with the file's content. Of `flags`, only those for the address
// matter. Returns 0 or an error.
int64_t allocate_pages(FileMapping& mapping, uint64_t flags);

// Makes the end of a mapping race with the unordered accesses to it.
void check_end_of_mapping(const FileMapping& mapping);

void free_pages(const FileMapping& mapping);

// Copies cannot make a store through one address appear at another. If that is needed, a real
// memory file backs the mappings, and the schedule is not memoized. `changed` is new, or has just
// become writable.
void share_aliased_pages(FileMapping& changed);

}  // namespace heddle::runtime
