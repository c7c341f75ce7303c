// No stall lets a sleep end before the signal of an earlier timer.
#include <signal.h>
#include <sys/time.h>
#include <unistd.h>

#include "test_threads.h"

static atomic_int signal_count;

static void count_signal(int number) { ++signal_count; }

int main(void) {
  signal(SIGALRM, count_signal);
  setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = 1000}, NULL);
  usleep(2000);
  assert(signal_count == 1);

  setitimer(ITIMER_REAL, &(struct itimerval){{0, 1000}, {0, 1000}}, NULL);
  while (signal_count < 3) {
  }
}
