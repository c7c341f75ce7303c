// What an exec keeps and resets. A child executes the program, and keeps its own child.
// bound: 1
#include <assert.h>
#include <fcntl.h>
#include <stdio.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <time.h>

#include "test_processes.h"

static void ignore_signal(int signal) { (void)signal; }
static void do_nothing(void) {}

static void check_state(pid_t child) {
  assert(fcntl(3, F_GETFD) == 0 && fcntl(4, F_GETFD) == -1 && umask(0) == 027);
  assert(signal(SIGUSR1, SIG_DFL) == SIG_DFL && signal(SIGUSR2, SIG_DFL) == SIG_IGN);
  sigset_t signals;
  assert(sigprocmask(SIG_BLOCK, NULL, &signals) == 0 && sigismember(&signals, SIGALRM));
  struct rlimit limit;
  assert(getrlimit(RLIMIT_NOFILE, &limit) == 0 && limit.rlim_cur == 100);
  struct itimerspec remaining_time;
  assert(timer_gettime(0, &remaining_time) == -1 && access("kept", F_OK) == 0);
  join_child(child);
}

static void change_state_and_execute(void) {
  assert(mkdir("inner", 0700) == 0 && chdir("inner") == 0);
  assert(creat("kept", 0600) == 3 && open("kept", O_RDONLY | O_CLOEXEC) == 4);
  assert(execl("missing", "missing", NULL) == -1 && errno == ENOENT);
  assert(execl("./kept", "kept", NULL) == -1 && errno == EACCES);
  umask(027);
  signal(SIGUSR1, ignore_signal);
  signal(SIGUSR2, SIG_IGN);
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGALRM);
  sigprocmask(SIG_BLOCK, &signals, NULL);
  assert(setrlimit(RLIMIT_NOFILE, &(struct rlimit){100, 100}) == 0);
  timer_t timer;
  assert(timer_create(CLOCK_MONOTONIC, NULL, &timer) == 0 && timer == 0);
  char child_text[16];
  snprintf(child_text, sizeof child_text, "%d", start_child(do_nothing));
  execl("/proc/self/exe", "again", child_text, NULL);
  abort();
}

int main(int argument_count, char** arguments) {
  argument_count > 1 ? check_state(atoi(arguments[1]))
                     : join_child(start_child(change_state_and_execute));
}
