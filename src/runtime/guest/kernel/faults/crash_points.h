// Where a crash or a power loss is offered: before each call that changes or syncs a file, after
// each step that has stored to a shared mapping, and at exit. If one is taken, the process ends
// with a crash image, from which the executor starts the recovery run.
#pragma once

#include "runtime/guest/kernel/faults/fault_policy.h"

namespace heddle::runtime {

// These three require has_crash_faults.
void offer_crash_before_call(FaultSubject subject);
// `exit_code` is that of the kProcessExit, whose step this makes.
[[noreturn]] void offer_crash_at_exit(int exit_code);
void offer_crash_after_stores();

// A valid call is about to change `subject`. Offers a crash, and then the faults of `point`.
inline Fault begin_file_change(FaultPoint point, FaultSubject subject) {
  if (has_crash_faults()) offer_crash_before_call(subject);
  return offer_fault(point, subject);
}

// `inode` is about to get a writable shared mapping.
void watch_mapped_stores(Inode& inode);

// A sync of a directory, or of the pages of a file at `offsets`. Returns 0 or the call's error.
// The first is a whole call, and the second ends a write.
int synchronize_inode(Inode& inode, AddressRange offsets);
int synchronize_written_pages(Inode& inode, AddressRange offsets);
void synchronize_all_inodes();

// Returns the bytes in the current process's buffer of stdout, which may have wide characters.
uint64_t get_buffered_output_size();
// Keeps the standard output for the recovery run. Requires has_crash_faults.
void save_standard_output(std::string_view text);

// The host calls this as guest code before a recovery run starts, with the image's hash as the
// reply. So a memoizing process can cache and undo it like any other segment.
[[noreturn]] void restore_crash_state();

}  // namespace heddle::runtime
