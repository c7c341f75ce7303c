#pragma once

#include "base/log_handler.h"

namespace heddle {

// Counts the checks that simulated workers finish. Each starts at most one executor.
class CheckCounter {
 public:
  CheckCounter() {
    set_log_handler(
        [this](std::string_view message, LogFields) { count_ += message == "check finished"; });
  }
  ~CheckCounter() { set_log_handler(nullptr); }

  uint64_t get_count() const { return count_; }

 private:
  uint64_t count_ = 0;
};

}  // namespace heddle
