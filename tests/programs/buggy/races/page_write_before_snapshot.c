// outcomes: pass data_race
// minimum_preemptions: 1
// As write_before_snapshot.c, but the race filter records the write as a run of whole pages.
#include <string.h>

#include "test_threads.h"

_Alignas(4096) char pages[3][4096];
static atomic_int is_written;

static void write_unless_written(void) {
  if (!atomic_load(&is_written)) pages[1][100] = 2;  // finding
}

int main(void) {
  const pthread_t thread = start_thread(write_unless_written);
  memset(pages, 1, sizeof pages);  // finding
  atomic_store(&is_written, 1);
  join_thread(thread);
}
