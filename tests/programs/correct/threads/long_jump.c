// longjmp leaves frames that contain steps.
// schedule_counts: 3 9 20
#include <setjmp.h>

#include "test_threads.h"

static atomic_int counter;

__attribute__((noinline)) static void jump_back(jmp_buf target) {
  ++counter;
  longjmp(target, 1);
}

static void increment_twice(void) {
  jmp_buf target;
  if (setjmp(target) == 0) jump_back(target);
  ++counter;
}

int main(void) {
  RUN_THREADS(increment_twice, increment_twice);
  assert(counter == 4);
}
