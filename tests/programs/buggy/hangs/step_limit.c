// A schedule that is cut at the step limit leaves its children unexplored.
// settings: max_steps = 200
// outcomes: pass hang
// status: incomplete
#include "test_threads.h"

static atomic_long counter;

static void increment_forever(void) {
  for (;;) ++counter;
}

int main(void) { start_thread(increment_forever); }
