// Cancellation ends a thread that spins with a sleep, once it has enabled cancellation.
#include <unistd.h>

#include "test_threads.h"

static atomic_bool is_ready;
static bool has_slept;

static void poll_flag(void) {
  pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, NULL);
  sleep(1);
  has_slept = true;
  pthread_setcancelstate(PTHREAD_CANCEL_ENABLE, NULL);
  while (!is_ready) usleep(1000);
}

int main(void) {
  const pthread_t thread = start_thread(poll_flag);
  pthread_cancel(thread);
  join_thread(thread);
  assert(has_slept);
}
