// The child inherits which blocks are freed. The parent's later free does not concern it.
// outcomes: use_after_free
#include "test_processes.h"

static volatile int* volatile blocks[2];

static void run_child(void) {
  *blocks[1] = 1;
  *blocks[0] = 1;  // finding
}

int main(void) {
  blocks[0] = malloc(sizeof(int));
  blocks[1] = malloc(sizeof(int));
  free((void*)blocks[0]);  // finding
  const pid_t child = start_child(run_child);
  free((void*)blocks[1]);
  join_child(child);
}
