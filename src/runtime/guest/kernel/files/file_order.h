// Reports to the host what calls change in files and what they observe. The host derives the
// happens-before edges and the torn reads; see host/model/file_histories.h.
#pragma once

#include "runtime/abi/kernel_command.h"
#include "runtime/guest/kernel/files/inode.h"

namespace heddle::runtime {

// Returns the description of a write to `offsets`, which must not have started. Saves the bytes
// that a torn read may still see.
FileAccess prepare_write(Inode& inode, AddressRange offsets);

// These two update the file's times, and order the calls that observe the change after the thread.
// The first sets kSizeProperty if the size differs from `change.old_size`.
void publish_content_change(Inode& inode, FileAccess change);
void publish_attribute_change(Inode& inode);

// Orders the thread after the changes of `properties`, and of the bytes at `offsets`.
void observe_file(const Inode& inode, uint8_t properties, AddressRange offsets = {});

// As above, for a read. Returns the part that it sees with former bytes, if the read is torn.
std::optional<UnwrittenPart> observe_read(const Inode& inode, uint8_t properties,
                                          AddressRange offsets);

}  // namespace heddle::runtime
