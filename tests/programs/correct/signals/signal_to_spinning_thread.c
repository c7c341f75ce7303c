// A signal handler ends the spin of the thread that runs it.
#include <signal.h>

#include "test_threads.h"

static atomic_bool is_signalled;

static void handle_signal(int number) { is_signalled = true; }

static void wait_for_signal(void) {
  while (!is_signalled) {
  }
}

int main(void) {
  signal(SIGUSR1, handle_signal);
  const pthread_t thread = start_thread(wait_for_signal);
  pthread_kill(thread, SIGUSR1);
  join_thread(thread);
}
