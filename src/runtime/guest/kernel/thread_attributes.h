// CPU affinity, scheduling policy and nice values. They are stored, and do not affect schedules.
#pragma once

#include <pthread.h>

#include "search/schedule/thread_set.h"

namespace heddle::runtime {

// Gives a new thread the attributes of the calling one. `attributes` may be null.
void inherit_thread_attributes(ThreadId child, const pthread_attr_t* attributes);

}  // namespace heddle::runtime
