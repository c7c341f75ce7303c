// One thread takes a blocked signal with sigwait, and a raised signal runs its handler at once.
#include <signal.h>
#include <unistd.h>

#include "test_threads.h"

static sigset_t signals;
static int request;
static volatile sig_atomic_t handled_signal;

static void handle_signal(int number) { handled_signal = number; }

static void wait_for_request(void) {
  int number;
  assert(sigwait(&signals, &number) == 0 && number == SIGTERM && request == 1);
  assert(raise(SIGUSR1) == 0 && handled_signal == SIGUSR1);
}

static void send_request(void) {
  request = 1;
  kill(getpid(), SIGTERM);
}

int main(void) {
  signal(SIGUSR1, handle_signal);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &signals, NULL);
  RUN_THREADS(wait_for_request, send_request);
}
