// An exception passes through a promise, and either thread may destroy it.
// results: 1
#include <future>
#include <stdexcept>
#include <string>
#include <thread>

#include "test_result.h"

int main() {
  std::promise<int> promise;
  auto future = promise.get_future();
  std::thread thread([promise = std::move(promise)]() mutable {
    promise.set_exception(std::make_exception_ptr(std::runtime_error("failure")));
  });
  bool is_caught = false;
  try {
    future.get();
  } catch (const std::runtime_error& error) {
    is_caught = error.what() == std::string("failure");
  }
  thread.join();
  return report_result(is_caught);
}
