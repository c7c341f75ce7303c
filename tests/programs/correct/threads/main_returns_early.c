// Process exit may precede the start and each operation of a running thread.
// schedule_counts: 1 1 2
#include "test_threads.h"

static atomic_int counter;

static void increment_twice(void) {
  atomic_fetch_add(&counter, 1);
  atomic_fetch_add(&counter, 1);
}

int main(void) { start_thread(increment_twice); }
