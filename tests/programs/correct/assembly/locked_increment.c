// A locked instruction is one step, as fetch_add is.
// schedule_counts: 3 9 20
#include "test_threads.h"

static int counter;

static void increment_twice(void) {
  __asm__ volatile("lock incl %0" : "+m"(counter));
  __asm__ volatile("lock; /* a comment; */ addl $1, (%0) # another" : : "r"(&counter) : "memory");
}

int main(void) {
  RUN_THREADS(increment_twice, increment_twice);
  assert(counter == 4);
}
