// Only a schedule with a preemption creates a child process.
// cause: fork
#include <unistd.h>

#include "test_threads.h"

static atomic_bool is_ready;

static void set_ready(void) { is_ready = true; }

int main(void) {
  start_thread(set_ready);
  if (is_ready && fork() == 0) _exit(0);
}
