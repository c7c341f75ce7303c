// SIGCHLD may arrive before the parent has stored the result of fork.
// outcomes: pass assertion
// minimum_preemptions: 1
#include "test_processes.h"

static volatile pid_t child;

static void check_child(int signal) {
  assert(signal == SIGCHLD && child != 0);  // finding
}

static void do_nothing(void) {}

int main(void) {
  signal(SIGCHLD, check_child);
  child = start_child(do_nothing);
  join_child(child);
}
