// Files that a real machine has and the model lacks. ENOENT for one of them would look like a bug
// of the program, so the schedule is refused instead.
#pragma once

#include "runtime/guest/kernel/files/inode.h"

namespace heddle::runtime {

// A component of `path` is missing from the system directory `directory`. Ends the schedule as
// refused, unless the file is also missing on many real machines, or is under /sys or /proc.
// Libraries probe for those, so the record only lists them.
void refuse_unless_absent(const Inode& directory, std::string_view path);

// The entry `name` of `directory` is missing for `path`. If that is the directory in /tmp that has
// the program's inputs, the record lists `path`. The program may still create it as its own.
void report_absent_project_path(const Inode& directory, std::string_view name,
                                std::string_view path);

// Whether the entry existed at submission, is no input, and was neither created nor removed by the
// program.
bool is_undeclared_entry(const Inode& directory, std::string_view name);
// As above, unless the entry was a directory.
bool is_undeclared_file(const Inode& directory, std::string_view name);
// Returns such an entry with the lowest hash that is at least `hash`, or null.
const UndeclaredEntry* find_next_undeclared_entry(const Inode& directory, uint64_t hash);

// Ends the schedule as refused if `inode` is the standard input, and a native run would have data
// there.
void check_standard_input(const Inode& inode);

[[noreturn]] void refuse_undeclared_path(std::string_view path);

}  // namespace heddle::runtime
