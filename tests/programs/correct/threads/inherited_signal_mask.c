// A new thread has the signal mask of its creator.
#include <signal.h>

#include "test_threads.h"

static void check_mask(void) {
  sigset_t signals;
  pthread_sigmask(SIG_BLOCK, NULL, &signals);
  assert(sigismember(&signals, SIGINT));
}

int main(void) {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, NULL);
  RUN_THREADS(check_mask);
}
