#pragma once

#include <thread>

#include "base/event_loop.h"

namespace heddle {

// While it exists, the first SIGINT or SIGTERM posts `on_interrupt` to `loop`, and one that comes
// over a second later ends the process. At most one may exist.
class InterruptHandler {
 public:
  InterruptHandler(EventLoop& loop, EventLoop::Task on_interrupt);
  ~InterruptHandler();

 private:
  std::jthread thread_;
};

}  // namespace heddle
