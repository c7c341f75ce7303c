// An atomic read-modify-write in inline assembly.
// cause: add_in_assembly
#include "test_threads.h"

static int counter;

__attribute__((noinline)) static void add_in_assembly(void) {
  __asm__ volatile("lock incl %0" : "+m"(counter));
}

int main(void) { RUN_THREADS(add_in_assembly, add_in_assembly); }
