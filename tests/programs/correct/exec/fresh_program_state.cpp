// After exec, variables have their initial values, and the constructors and destructors run again.
// The first child is forked by main, and the second by another thread.
// bound: 1
#include <pthread.h>

#include <atomic>
#include <cassert>
#include <cfenv>
#include <cstring>
#include <mutex>
#include <stdexcept>
#include <string>
#include <thread>

#include "test_processes.h"

namespace {

int plain_value = 7;
int large_table[100'000];
std::atomic<int> atomic_value = 7;
thread_local int thread_value = 7;
std::mutex mutex;
std::string text = "constructed at the start of the program";

int count_initializations() {
  static int count = 0;
  static const int kFirstCount = ++count;
  return kFirstCount + count;
}

struct ExitReporter {
  ~ExitReporter() {
    if (descriptor >= 0) send_byte(descriptor);
  }
  int descriptor = -1;
} exit_reporter;

void check_and_change_state() {
  assert(plain_value == 7 && large_table[99'999] == 0 && thread_value == 7);
  assert(atomic_value.load(std::memory_order_relaxed) == 7 && text.starts_with("constructed"));
  assert(count_initializations() == 2 && std::fegetround() == FE_TONEAREST);
  assert(mutex.try_lock() || mutex.try_lock());
  plain_value = large_table[99'999] = thread_value = atomic_value = 8;
  text = "changed";
  std::fesetround(FE_UPWARD);
}

int run_child(char** arguments) {
  assert(std::strcmp(getenv("ROLE"), "child") == 0 && getenv("HOME") == nullptr);
  exit_reporter.descriptor = std::stoi(arguments[1]);
  try {
    std::thread([] { assert(thread_value == 7); }).join();
    throw std::runtime_error("caught");
  } catch (const std::runtime_error&) {
    return 3;
  }
}

void start_and_join_child(const char* path) {
  int ends[2];
  assert(pipe(ends) == 0);
  const std::string descriptor = std::to_string(ends[1]);
  thread_value = 9;
  const pid_t child = fork();
  if (child == 0) {
    const char* environment[] = {"ROLE=child", nullptr};
    execle(path, "child", descriptor.c_str(), nullptr, environment);
    abort();
  }
  assert(WEXITSTATUS(wait_for_status(child)) == 3 && receive_byte(ends[0]));
  assert(plain_value == 8 && text == "changed");
}

}  // namespace

int main(int argument_count, char** arguments) {
  check_and_change_state();
  if (argument_count > 1) return run_child(arguments);
  start_and_join_child(arguments[0]);
  std::thread(start_and_join_child, "/proc/self/exe").join();
}
