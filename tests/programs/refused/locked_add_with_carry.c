// No atomic operation corresponds to this locked instruction.
// cause: add_carry executes `adc` in inline assembly at \S*locked_add_with_carry.c:7
#include "test_threads.h"

static int counter;

static void add_carry(void) { __asm__ volatile("stc; lock adcl $0, %0" : "+m"(counter)); }

int main(void) { RUN_THREADS(add_carry, add_carry); }
