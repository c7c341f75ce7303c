// flock, and the record locks of fcntl.
#pragma once

#include "runtime/guest/kernel/descriptors/open_file.h"

namespace heddle::runtime {

int lock_whole_file(int descriptor, int operation);
int control_record_lock(int descriptor, OpenFile& file, int command, struct flock* pointer);

// A null `owner` stands for the process, which owns the locks of F_SETLK.
void remove_locks(Inode& inode, const OpenFile* owner);

}  // namespace heddle::runtime
