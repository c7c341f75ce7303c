// The loads of a loop inside one statement are steps, and the loop is a spin.
#include "test_threads.h"

static char lock_word = 1;
static int counter;

static void increment_counter(void) {
  __asm__ volatile(
      "retry%=: lock\n decb %0\n jns 3f\n"
      "2: rep; nop\n cmpb $0, %0\n jle 2b\n jmp retry%=\n"
      "3:"
      : "+m"(lock_word)
      :
      : "memory", "cc");
  ++counter;
  __asm__ volatile("movb $1, %0" : "=m"(lock_word) : : "memory");
}

int main(void) {
  RUN_THREADS(increment_counter, increment_counter);
  assert(counter == 2);
}
