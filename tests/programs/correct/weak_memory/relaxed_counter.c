// A chain of read-modify-writes has no free position, so there is no deviation.
// schedule_counts: 3 9 20
#include "test_orders.h"

static int counter;

static void add_twice(void) {
  FETCH_ADD(counter, 1, RELAXED);
  FETCH_ADD(counter, 1, RELAXED);
}

int main(void) {
  RUN_THREADS(add_twice, add_twice);
  assert(counter == 4);
}
