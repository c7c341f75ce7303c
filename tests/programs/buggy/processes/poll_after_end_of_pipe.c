// A child closes its descriptors before it becomes a zombie.
// outcomes: pass assertion
// minimum_preemptions: 1
#include "test_processes.h"

static void do_nothing(void) {}

int main(void) {
  int channel[2];
  assert(pipe(channel) == 0);
  const pid_t child = start_child(do_nothing);
  close(channel[1]);
  receive_byte(channel[0]);
  assert(waitpid(child, NULL, WNOHANG) == child);  // finding
}
