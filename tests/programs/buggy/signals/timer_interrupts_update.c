// A timer's handler can run between a load and a store of the interrupted thread.
// outcomes: pass assertion
// minimum_preemptions: 1
#include <signal.h>
#include <sys/time.h>

#include "test_threads.h"

static atomic_int count;
static atomic_bool has_handler_run;

static void add_from_handler(int number) {
  ++count;
  has_handler_run = true;
}

int main(void) {
  signal(SIGALRM, add_from_handler);
  setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = 1000}, NULL);
  count = count + 1;
  while (!has_handler_run) {
  }
  assert(count == 2);  // finding
}
