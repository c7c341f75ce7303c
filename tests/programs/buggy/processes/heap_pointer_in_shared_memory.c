// A block that a child allocates does not exist in its parent.
// outcomes: buffer_overflow
// minimum_preemptions: 0
#include "test_processes.h"

static volatile int** shared_pointer;

static void publish_block(void) {
  *shared_pointer = malloc(sizeof(int));
  **shared_pointer = 0;
}

int main(void) {
  shared_pointer = map_shared_memory(sizeof *shared_pointer);
  join_child(start_child(publish_block));
  return **shared_pointer;  // finding
}
