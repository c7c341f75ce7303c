// Two threads with one atomic operation each have the same tree when they also call libc.
// schedule_counts: 3 5 7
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
