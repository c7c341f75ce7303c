// A long loop whose registers repeat is not a hang while uninstrumented code changes memory.
// bound: 0
#include "test_threads.h"

static _Thread_local long remaining_count = 100000000;

static void count_down(void) { __asm__ volatile("1: decq %0; jnz 1b" : "+m"(remaining_count)); }

int main(void) { RUN_THREADS(count_down); }
