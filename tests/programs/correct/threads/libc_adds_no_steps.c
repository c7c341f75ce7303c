// Two threads with one atomic operation each have the same steps when they also call libc.
// The steps give 3, 5 and 7 schedules. In the others, one thread reuses the block of the other.
// schedule_counts: 3 8 9
#include <stdio.h>

#include "test_threads.h"

static atomic_int counter;

static void call_libc(void) {
  char* text = malloc(64);
  snprintf(text, 64, "%f", 1.5);
  atomic_fetch_add(&counter, 1);
  puts(text);
  free(text);
}

int main(void) { RUN_THREADS(call_libc, call_libc); }
