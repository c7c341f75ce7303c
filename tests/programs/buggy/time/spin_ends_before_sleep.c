// A bounded spin runs to its end while the other thread sleeps.
// bound: 0
// outcomes: assertion
#include <unistd.h>

#include "test_threads.h"

static atomic_bool is_ready;

static void wait_until_ready(void) {
  for (int attempt = 0; attempt < 5000 && !is_ready; ++attempt) {
  }
  assert(is_ready);  // finding
}

int main(void) {
  const pthread_t thread = start_thread(wait_until_ready);
  usleep(1000);
  is_ready = true;
  join_thread(thread);
}
