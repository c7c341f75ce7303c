// The signal arrives between the plain check of the flag and the wait, which it does not interrupt.
// outcomes: pass deadlock
// minimum_preemptions: 2
#include <semaphore.h>
#include <signal.h>

#include "test_threads.h"

static volatile sig_atomic_t is_signalled;
static sem_t never_posted;

static void handle_signal(int number) { is_signalled = 1; }

static void wait_for_signal(void) {
  while (!is_signalled) sem_wait(&never_posted);
}

int main(void) {
  sem_init(&never_posted, 0, 0);
  sigaction(SIGUSR1, &(struct sigaction){.sa_handler = handle_signal}, NULL);
  const pthread_t thread = start_thread(wait_for_signal);
  pthread_kill(thread, SIGUSR1);
  join_thread(thread);
}
