// xchg with a memory operand is atomic without a lock prefix.
// cause: exchange_in_assembly
#include "test_threads.h"

static int word;

__attribute__((noinline)) static void exchange_in_assembly(void) {
  int value = 1;
  __asm__ volatile("xchgl %0, %1" : "+r"(value), "+m"(word));
}

int main(void) { RUN_THREADS(exchange_in_assembly, exchange_in_assembly); }
