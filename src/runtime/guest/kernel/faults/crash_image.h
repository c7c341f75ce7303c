// The image of what outlasts a process: its standard output so far, and the differences between the
// file system and the initial one. Descriptors, mappings, locks, sockets, the working directory and
// the times of files are the process's own, or are not kept.
//
// Equal files give equal bytes, whichever threads have written them, so the executor can reuse a
// recovery run. Numbers have 64 bits, in native order:
//
//   image    the crash count, content (the output), entries (of the root)
//   entries  (text (the name), node)..., the empty text
//   node     a NodeType, and the fields that it names
//   content  size, (byte count, offset, bytes of one page)..., the empty text
//   text     size, bytes
#pragma once

#include <string_view>

#include "runtime/guest/kernel/faults/power_loss.h"

namespace heddle::runtime {

// `lost` is null for a crash. The process must then end.
std::string_view write_crash_image(const FileContent& output, const LostChanges* lost);

// For the host, once in each process that restores images. Maps the memory for their files.
void prepare_crash_image_memory();

// Applies the image of heddle_read_crash_image to the initial files, and makes its output the
// standard input and the start of `output`.
void restore_crash_image(FileContent& output);

// The crashes and power losses before this start.
uint32_t get_crash_count();
// The whole days from the first start to this one, which is later than the end of the previous one.
uint32_t get_start_day();

}  // namespace heddle::runtime
