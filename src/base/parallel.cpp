#include "base/parallel.h"

#include <algorithm>
#include <atomic>
#include <exception>
#include <thread>
#include <vector>

namespace heddle {

void run_in_parallel(size_t task_count, size_t thread_count,
                     const std::function<void(size_t)>& task) {
  std::vector<std::exception_ptr> exceptions(task_count);
  std::atomic<size_t> next_index = 0;
  const auto run_tasks = [&] {
    for (size_t index = next_index++; index < task_count; index = next_index++) {
      try {
        task(index);
      } catch (...) {
        exceptions[index] = std::current_exception();
        next_index = task_count;
      }
    }
  };
  std::vector<std::jthread> threads(std::min(task_count, thread_count));
  for (std::jthread& thread : threads) thread = std::jthread(run_tasks);
  threads.clear();
  for (const std::exception_ptr& exception : exceptions) {
    if (exception) std::rethrow_exception(exception);
  }
}

}  // namespace heddle
