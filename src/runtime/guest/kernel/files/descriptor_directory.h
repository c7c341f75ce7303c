// The entries of /proc/self/fd, which follow from the descriptor table.
#pragma once

#include "runtime/guest/kernel/files/inode.h"

namespace heddle::runtime {

// Returns the file of the descriptor `name`, or null if it is not open. Unless `follows_link` is
// set, returns a symbolic link that describes the file instead.
Inode* find_descriptor_inode(std::string_view name, bool follows_link);

// As Inode::find_next_entry. The name is valid until the thread's next message.
std::optional<DirectoryEntry> find_next_descriptor_entry(uint64_t offset);

}  // namespace heddle::runtime
