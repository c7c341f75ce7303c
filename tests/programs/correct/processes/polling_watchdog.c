// The parent polls for a child that exits, and kills one that spins, by a signal of failure.
#include "test_processes.h"

static atomic_bool is_done;

static void do_nothing(void) {}

static void spin_forever(void) {
  while (!is_done) continue;
}

int main(void) {
  const pid_t child = start_child(do_nothing);
  while (waitpid(child, NULL, WNOHANG) == 0) usleep(1000);
  const pid_t spinner = start_child(spin_forever);
  is_done = true;
  usleep(1000);
  kill(spinner, SIGABRT);
  assert(WTERMSIG(wait_for_status(spinner)) == SIGABRT);
}
