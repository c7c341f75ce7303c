// A long loop whose registers repeat is not a hang while uninstrumented code changes memory.
// bound: 0
#include "test_threads.h"

_Thread_local long remaining_count = 100000000;

// An explicit thread-local address gets no hook.
static void count_down(void) { __asm__ volatile("1: decq %fs:remaining_count@tpoff; jnz 1b"); }

int main(void) { RUN_THREADS(count_down); }
