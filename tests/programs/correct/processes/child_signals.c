// SIGCHLD, a signal from the parent, and an alarm in a child.
#include "test_processes.h"

static siginfo_t received;
static pid_t parent;

static void note_signal(int signal, siginfo_t* information, void* context) {
  (void)signal;
  (void)context;
  received = *information;
}

static void await_signal(int signal) {
  sigset_t mask;
  sigfillset(&mask);
  sigdelset(&mask, signal);
  sigsuspend(&mask);
  assert(received.si_signo == signal);
}

static void run_child(void) {
  await_signal(SIGUSR1);
  assert(received.si_pid == parent && received.si_code == SI_USER);
  ualarm(1000, 0);
  await_signal(SIGALRM);
  _exit(7);
}

int main(void) {
  const struct sigaction action = {.sa_sigaction = note_signal, .sa_flags = SA_SIGINFO};
  const int signals[] = {SIGCHLD, SIGUSR1, SIGALRM};
  sigset_t mask;
  sigemptyset(&mask);
  for (int index = 0; index < 3; ++index) {
    sigaction(signals[index], &action, NULL);
    sigaddset(&mask, signals[index]);
  }
  sigprocmask(SIG_BLOCK, &mask, NULL);
  parent = getpid();
  const pid_t child = start_child(run_child);
  kill(child, SIGUSR1);
  await_signal(SIGCHLD);
  assert(received.si_pid == child && received.si_code == CLD_EXITED && received.si_status == 7);
  assert(wait_for_status(child) == W_EXITCODE(7, 0));
}
