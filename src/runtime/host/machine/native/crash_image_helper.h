// The helper heddle_read_crash_image.
#pragma once

#include <string_view>

#include "runtime/host/support/content_hash.h"

namespace heddle::runtime {

// Makes the helper read `image`, which must outlive the schedule. Returns its hash, for
// Scheduler::start_main.
ContentHash attach_crash_image(std::string_view image);

}  // namespace heddle::runtime
