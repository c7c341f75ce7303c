// An instruction that is written as bytes, here pause, is no prefix of the next one.
#include "test_threads.h"

static int counter;

static void increment_counter(void) {
  __asm__ volatile(".byte 0xf3, 0x90; lock incl %0" : "+m"(counter));
}

int main(void) {
  RUN_THREADS(increment_counter, increment_counter);
  assert(counter == 2);
}
