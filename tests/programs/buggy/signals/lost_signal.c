// The signal arrives between the check of the flag and pause.
// outcomes: pass deadlock
// minimum_preemptions: 1
#include <signal.h>
#include <unistd.h>

#include "test_threads.h"

static volatile sig_atomic_t is_signalled;

static void handle_signal(int number) { is_signalled = 1; }

static void wait_for_signal(void) {
#ifdef FIXED
  sigset_t all_signals, previous;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_BLOCK, &all_signals, &previous);
  while (!is_signalled) sigsuspend(&previous);
#else
  while (!is_signalled) pause();
#endif
}

static pthread_t waiter;

static void send_signal(void) { pthread_kill(waiter, SIGUSR1); }

int main(void) {
  signal(SIGUSR1, handle_signal);
  waiter = start_thread(wait_for_signal);
  RUN_THREADS(send_signal);
  join_thread(waiter);
}
