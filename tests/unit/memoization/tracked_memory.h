#pragma once

#include "runtime/host/machine/memo/versioned_memory.h"

namespace heddle::runtime {

// At most one VersionedMemory may exist, so all tests use this one.
inline VersionedMemory& get_tracked_memory() {
  static VersionedMemory memory;
  if (page_tracker->prepare_page == nullptr) memory.start_tracking({});
  return memory;
}

}  // namespace heddle::runtime
