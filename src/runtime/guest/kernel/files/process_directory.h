// The entries of /proc that follow from the process table. All processes share one initial
// directory, which each sees as /proc/self and under its own ID.
#pragma once

#include "runtime/guest/kernel/files/inode.h"

namespace heddle::runtime {

// Returns nothing unless the entry `name` of `directory` depends on the processes, and null if its
// process has been reaped. Refuses the schedule for an entry of another process that the model
// lacks.
std::optional<Inode*> find_process_entry(Inode& directory, std::string_view name,
                                         bool follows_link);

}  // namespace heddle::runtime
