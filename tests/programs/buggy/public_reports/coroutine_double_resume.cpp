// An awaiter and a completion callback use two flags to decide which of them resumes a coroutine,
// and both can do it. The fix decides with one exchange.
// Report: https://github.com/FISCO-BCOS/FISCO-BCOS/pull/5546
// bound: 1
// outcomes: pass assertion
// minimum_preemptions: 1
#include <atomic>
#include <cassert>
#include <coroutine>
#include <exception>
#include <iostream>
#include <latch>
#include <memory>
#include <string>
#include <thread>

struct Call {
  std::string response;
  std::atomic<bool> is_suspending = true;
  std::atomic<bool> is_completed = false;
};

struct Task {
  struct promise_type {
    Task get_return_object() { return {}; }
    std::suspend_never initial_suspend() { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { std::terminate(); }
  };
};

struct RequestAwaiter {
  std::thread* network_thread;
  std::shared_ptr<Call> call = std::make_shared<Call>();

  bool await_ready() { return false; }

  // Clang 14 puts the locals of an inlined await_suspend into the coroutine frame.
  [[gnu::noinline]] bool await_suspend(std::coroutine_handle<> handle) {
    const auto state = call;
    std::thread& thread = *network_thread;
    thread = std::thread([state, handle] {
      for (int row = 0; row < 50; ++row) state->response += std::to_string(row * row) + ",";
#ifdef FIXED
      if (state->is_completed.exchange(true)) handle.resume();
#else
      state->is_completed = true;
      if (!state->is_suspending) handle.resume();
#endif
    });
#ifdef FIXED
    return !state->is_completed.exchange(true);
#else
    state->is_suspending = false;
    return !state->is_completed;
#endif
  }

  std::string await_resume() { return std::move(call->response); }
};

Task fetch_rows(std::thread& network_thread, std::latch& done) {
  RequestAwaiter request{&network_thread};
  const std::string rows = co_await request;
  std::clog << "received " << rows.size() << " bytes" << std::endl;
  assert(rows.ends_with("2401,"));
  done.count_down();
}

int main() {
  std::thread network_thread;
  std::latch done(1);
  fetch_rows(network_thread, done);
  done.wait();
  network_thread.join();
}
