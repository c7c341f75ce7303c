// A poller that is disabled as spinning sees a change at the end of its current sleep.
// bound: 0
#include <time.h>
#include <unistd.h>

#include "test_threads.h"

static atomic_bool is_ready;

static void set_ready(void) {
  sleep(95);
  is_ready = true;
}

int main(void) {
  const time_t start = time(NULL);
  start_thread(set_ready);
  while (!is_ready) sleep(10);
  assert(time(NULL) - start == 100);
}
