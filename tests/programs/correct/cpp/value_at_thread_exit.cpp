// set_value_at_thread_exit makes the future ready after the thread_local destructors.
// bound: 1
#include <cassert>
#include <future>
#include <thread>

int destroyed_count;

struct Resource {
  ~Resource() { ++destroyed_count; }
};

int main() {
  std::promise<int> promise;
  auto future = promise.get_future();
  std::thread thread([&] {
    thread_local Resource resource;
    promise.set_value_at_thread_exit(1);
  });
  assert(future.get() == 1 && destroyed_count == 1);
  thread.join();
}
