// A loop without visible operations gets its signal, and continues with its registers.
// settings: max_step_accesses = 100000
// fallback: a loop that a signal handler may end
#include <signal.h>

#include "test_threads.h"

static volatile sig_atomic_t is_signalled;

static void handle_signal(int number) { is_signalled = 1; }

static void count_until_signal(void) {
  long count = 0;
  double sum = 0;
  for (; !is_signalled; ++count) sum += 0.5;
  assert(2 * sum == count);
}

int main(void) {
  signal(SIGTERM, handle_signal);
  const pthread_t thread = start_thread(count_until_signal);
  pthread_kill(thread, SIGTERM);
  join_thread(thread);
}
