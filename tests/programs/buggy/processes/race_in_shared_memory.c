// Only the shared counter races. Each process has its own copy of the other one.
// outcomes: data_race
#include "test_processes.h"

static int* shared_count;
int private_count;

static void increment_counts(void) {
  ++private_count;
  ++*shared_count;  // finding
}

int main(void) {
  shared_count = map_shared_memory(sizeof *shared_count);
  const pid_t child = start_child(increment_counts);
  increment_counts();
  join_child(child);
}
