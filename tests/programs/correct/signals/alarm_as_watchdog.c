// An alarm ends the process only after a stall of a minute. It keeps no process alive.
// bound: 1
// outcomes: pass timing_assumption
#include <unistd.h>

#include "test_threads.h"

static atomic_int resize_count;

static void resize_table(void) { ++resize_count; }

int main(void) {
  alarm(60);
  RUN_THREADS(resize_table, resize_table);
  assert(resize_count == 2);
  pthread_exit(NULL);
}
