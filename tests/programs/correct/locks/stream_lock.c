// flockfile excludes and orders.
#include <stdio.h>

#include "test_threads.h"

static atomic_int holder_count;
static int counter;

static void print_line(void) {
  flockfile(stdout);
  assert(++holder_count == 1);
  printf("%d\n", ++counter);
  --holder_count;
  funlockfile(stdout);
}

int main(void) { RUN_THREADS(print_line, print_line); }
