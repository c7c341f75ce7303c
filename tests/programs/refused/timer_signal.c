// A timer signal arrives at an arbitrary instruction.
// cause: setitimer
#include <signal.h>
#include <sys/time.h>

#include "test_threads.h"

static atomic_bool is_signalled;

static void handle_signal(int number) { is_signalled = true; }

int main(void) {
  signal(SIGALRM, handle_signal);
  setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = 1000}, NULL);
  while (!is_signalled) {
  }
}
