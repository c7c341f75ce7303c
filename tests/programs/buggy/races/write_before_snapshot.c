// outcomes: pass data_race
// minimum_preemptions: 1
// Main's write is part of the step that creates the first thread, so it precedes the snapshot.
#include "test_threads.h"

static volatile int value;
static atomic_int is_written;

static void write_unless_written(void) {
  if (!atomic_load(&is_written)) value = 2;  // finding
}

int main(void) {
  const pthread_t thread = start_thread(write_unless_written);
  value = 1;  // finding
  atomic_store(&is_written, 1);
  join_thread(thread);
}
