// A thread reads a temporary that ends with the statement that starts the thread.
// outcomes: use_after_free
#include "test_threads.h"

int observed;

static pthread_t start_reader(const int& value) {
  const auto read_value = [](void* argument) -> void* {
    observed = *static_cast<int*>(argument);  // finding
    return nullptr;
  };
  pthread_t thread;
  pthread_create(&thread, nullptr, read_value, const_cast<int*>(&value));
  return thread;
}

int main() {
  const pthread_t thread = start_reader(1);
  join_thread(thread);
}
