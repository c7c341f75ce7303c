// The command would go on without its caller.
// cause: the end of a process that waits in `system`
#include "test_processes.h"

static void run_command(void) { exit(system("sleep 100")); }

int main(void) {
  const pid_t child = start_child(run_command);
  sleep(1);
  kill_child(child);
}
