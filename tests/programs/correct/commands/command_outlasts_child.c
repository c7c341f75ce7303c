// The command of a child's popen goes on after that child has ended.
// bound: 1
#include <stdio.h>

#include "test_processes.h"

static void start_command(void) { assert(popen("sleep 5; echo >&4", "r") != NULL); }

int main(void) {
  int ends[2];
  assert(pipe(ends) == 0 && ends[1] == 4);
  join_child(start_child(start_command));
  close(ends[1]);
  assert(receive_byte(ends[0]) && !receive_byte(ends[0]));
  assert(pclose(popen("true", "r")) == 0);
}
