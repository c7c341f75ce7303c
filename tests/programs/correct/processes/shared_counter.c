// Two processes load and store a shared atomic, so an update may be lost.
// results: 1 2
#include "test_processes.h"
#include "test_result.h"

static atomic_int* counter;

static void increment_counter(void) { *counter = *counter + 1; }

int main(void) {
  counter = map_shared_memory(sizeof *counter);
  const pid_t first = start_child(increment_counter);
  const pid_t second = start_child(increment_counter);
  join_child(first);
  join_child(second);
  return report_result(*counter);
}
