// The image of what outlasts a process: its standard output so far, and the differences between the
// file system and the initial one. Descriptors, mappings, locks, sockets, the working directory and
// the times of files are the process's own, or are not kept.
//
// Equal files give equal bytes, whichever threads have written them, so the executor can reuse a
// recovery run. Numbers have 64 bits, in native order:
//
//   image    content (the output), entries (of the root)
//   entries  (text (the name), node)..., the empty text
//   node     a NodeType, and the fields that it names
//   content  size, (text (bytes of one page), offset)..., the empty text
//   text     size, bytes
#pragma once

#include <string_view>

#include "runtime/guest/kernel/faults/power_loss.h"

namespace heddle::runtime {

// `lost` is null for a crash. The process must then end.
std::string_view write_crash_image(const FileContent& output, const LostChanges* lost);

// For the host, before the program starts. Applies `image` to the initial files, and makes its
// output the standard input and the start of `output`.
void restore_crash_image(std::string_view image, FileContent& output);

}  // namespace heddle::runtime
