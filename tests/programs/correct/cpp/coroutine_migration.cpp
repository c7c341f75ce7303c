// A coroutine continues on another thread.
#include <cassert>
#include <coroutine>
#include <thread>

std::thread thread;
int counter;

struct Task {
  struct promise_type {
    Task get_return_object() { return {}; }
    std::suspend_never initial_suspend() { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() {}
  };
};
struct NewThread : std::suspend_always {
  [[gnu::noinline]] void await_suspend(std::coroutine_handle<> handle) {
    thread = std::thread(handle);
  }
};

Task increment_twice() {
  ++counter;
  co_await NewThread();
  ++counter;
}

int main() {
  increment_twice();
  thread.join();
  assert(counter == 2);
}
