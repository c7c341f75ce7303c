#pragma once

#include "runtime/host/detect/happens_before.h"

namespace heddle::runtime {

// The thread that makes an access.
struct Accessor {
  ThreadId thread;
  uint32_t time;
  bool is_alone;  // No other thread is left, so no later access can race with this one.
  FencedWriteId fenced_write = 0;
};

}  // namespace heddle::runtime
