// A mapping that a child creates does not exist in its parent, even if it is MAP_SHARED.
// outcomes: buffer_overflow
// minimum_preemptions: 0
#include "test_processes.h"

static volatile int** shared_pointer;

static void publish_mapping(void) { *shared_pointer = map_shared_memory(sizeof(int)); }

int main(void) {
  shared_pointer = map_shared_memory(sizeof *shared_pointer);
  join_child(start_child(publish_mapping));
  return **shared_pointer;  // finding
}
