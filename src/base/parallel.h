// Runs independent tasks on several threads.
#pragma once

#include <cstddef>
#include <functional>

namespace heddle {

// Calls `task` with each index below `task_count`, on at most `thread_count` threads. If tasks
// throw, no further task starts, and the exception of the lowest index is rethrown.
void run_in_parallel(size_t task_count, size_t thread_count,
                     const std::function<void(size_t)>& task);

}  // namespace heddle
