// A thread may block all signals and ignore SIGPIPE, as thread pools do.
#include <signal.h>
#include <stdio.h>

#include "test_threads.h"

static atomic_int counter;

static void block_signals(void) {
  sigset_t signals;
  sigfillset(&signals);
  assert(pthread_sigmask(SIG_BLOCK, &signals, NULL) == 0);
  fprintf(stderr, "%d\n", ++counter);
}

int main(void) {
  signal(SIGPIPE, SIG_IGN);
  RUN_THREADS(block_signals, block_signals);
}
