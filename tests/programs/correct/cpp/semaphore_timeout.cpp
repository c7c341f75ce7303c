// try_acquire_for times out when no thread releases the semaphore.
// fallback: a program with one thread
#include <cassert>
#include <chrono>
#include <semaphore>

int main() {
  std::binary_semaphore semaphore(0);
  assert(!semaphore.try_acquire_for(std::chrono::seconds(10)));
}
