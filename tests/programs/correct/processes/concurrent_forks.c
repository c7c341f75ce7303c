// Either thread may fork first, although libc takes a lock before the system call.
// results: 0 1
// bound: 1
#include "test_processes.h"
#include "test_result.h"

static pid_t other_child;

static void do_nothing(void) {}

static void fork_other_child(void) { other_child = start_child(do_nothing); }

int main(void) {
  const pthread_t thread = start_thread(fork_other_child);
  const pid_t child = start_child(do_nothing);
  join_thread(thread);
  join_child(child);
  join_child(other_child);
  return report_result(other_child < child);
}
