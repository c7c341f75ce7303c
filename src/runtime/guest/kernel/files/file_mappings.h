// A mapping of a file is a copy in anonymous memory, which snapshots and memoization cover. Calls
// on the file keep shared mappings coherent with it.
#pragma once

#include "runtime/guest/kernel/files/inode.h"

namespace heddle::runtime {

// Makes the stores to writable mappings of the offsets in `range` part of the file's content.
void copy_from_mappings(Inode& inode, AddressRange range);
// Makes all mappings of the offsets in `range` show the file's content.
void copy_to_mappings(const Inode& inode, AddressRange range);
// Shows the race detector a read or write of the file as an access to its shared mappings.
void check_mapped_bytes(const Inode& inode, AddressRange range, bool is_write);
// Sets the size. That races with accesses to the mapped pages that it adds or removes.
void resize_file(Inode& inode, uint64_t size);

}  // namespace heddle::runtime
