// std::scoped_lock avoids deadlock when the mutexes are named in opposite orders.
#include <cassert>
#include <mutex>

#include "test_threads.h"

std::mutex first_mutex, second_mutex;
int counter;

void lock_forward() {
  std::scoped_lock lock(first_mutex, second_mutex);
  ++counter;
}

void lock_backward() {
  std::scoped_lock lock(second_mutex, first_mutex);
  ++counter;
}

int main() {
  RUN_THREADS(lock_forward, lock_backward);
  assert(counter == 2);
}
