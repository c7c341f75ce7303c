// Three threads take a ticket lock.
// bound: 1
#include "test_threads.h"

static atomic_int next_ticket, current_ticket;
static int counter;

static void increment_counter(void) {
  const int ticket = next_ticket++;
  while (current_ticket != ticket) __asm__ volatile("pause" ::: "memory");
  ++counter;
  current_ticket = ticket + 1;
}

int main(void) {
  RUN_THREADS(increment_counter, increment_counter, increment_counter);
  assert(counter == 3);
}
