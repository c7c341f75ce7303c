// flock, and the record locks of fcntl.
#pragma once

#include "runtime/guest/kernel/descriptors/open_file.h"

namespace heddle::runtime {

struct LockOwner {
  const OpenFile* file = nullptr;  // Null for a record lock, which belongs to `process`.
  ProcessId process = 0;

  bool operator==(const LockOwner&) const = default;
};

int lock_whole_file(int descriptor, int operation);
int control_record_lock(int descriptor, OpenFile& file, int command, struct flock* pointer);

// A null `owner` stands for the process, which owns the locks of F_SETLK.
void remove_locks(Inode& inode, LockOwner owner);

}  // namespace heddle::runtime
