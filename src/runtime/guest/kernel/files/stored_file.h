// Open files, directories and devices.
#pragma once

#include "runtime/guest/kernel/descriptors/open_file.h"
#include "runtime/guest/kernel/files/inode.h"

namespace heddle::runtime {

OpenFile* create_stored_file(Inode& inode, int flags);

// Sets the bytes at `offsets` to zero, frees the whole pages among them, and keeps the size.
void punch_hole(Inode& inode, AddressRange offsets);

}  // namespace heddle::runtime
