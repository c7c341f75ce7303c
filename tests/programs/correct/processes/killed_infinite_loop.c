// A child's infinite loop is no hang if its parent kills it.
// fallback: an infinite loop in a child
#include "test_processes.h"

static void loop_forever(void) {
  for (;;) {
  }
}

int main(void) { kill_child(start_child(loop_forever)); }
