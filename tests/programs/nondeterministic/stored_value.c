// The steps are the same in each process, but one stored value is not.
#include "test_entropy.h"
#include "test_threads.h"

static atomic_uint value;

static void increment_value(void) { ++value; }

int main(void) {
  value = read_entropy();
  RUN_THREADS(increment_value, increment_value);
}
