// A race does not end its schedule, and the finding that ends the schedule is its outcome.
// outcomes: data_race assertion
#include "test_threads.h"

int value;

static void write_one(void) { value = 1; }

static void write_two(void) { value = 2; }

int main(void) {
  RUN_THREADS(write_one, write_two);
  assert(value == 2);
}
