// Asynchronous cancellation takes effect at an arbitrary instruction.
// cause: pthread_cancel
#include <sched.h>

#include "test_threads.h"

static void run_cancellably(void) {
  pthread_setcanceltype(PTHREAD_CANCEL_ASYNCHRONOUS, NULL);
  sched_yield();
}

int main(void) {
  const pthread_t thread = start_thread(run_cancellably);
  pthread_cancel(thread);
  join_thread(thread);
}
