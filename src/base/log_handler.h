#pragma once

#include <functional>

#include "base/log.h"

namespace heddle {

using LogHandler = std::function<void(std::string_view message, LogFields fields)>;

// Passes the events of all levels to `handler` too, unless it is null. Call it only while no other
// thread logs.
void set_log_handler(LogHandler handler);

}  // namespace heddle
