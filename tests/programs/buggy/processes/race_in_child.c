// Two threads of a child race on inherited memory, which the parent also writes.
// outcomes: data_race
// bound: 1
#include "test_processes.h"

int count;

static void increment_count(void) { ++count; }  // finding

static void run_child(void) { RUN_THREADS(increment_count, increment_count); }

int main(void) {
  const pid_t child = start_child(run_child);
  count = 5;
  join_child(child);
}
