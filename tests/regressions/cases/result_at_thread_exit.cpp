// A correct test. FIXED calls set_value.
#include <cassert>
#include <future>
#include <string>
#include <thread>
int main() {
  std::promise<std::string> promise;
  auto result = promise.get_future();
  std::thread worker([promise = std::move(promise)]() mutable {
#ifdef FIXED
    promise.set_value("committed");
#else
    promise.set_value_at_thread_exit("committed");
#endif
  });
  assert(result.get() == "committed");
  worker.join();
}
