// Plain and atomic reads of one location do not race.
#include "test_threads.h"

int value = 1;

static void read_plainly(void) { assert(value == 1); }

static void read_atomically(void) { assert(__atomic_load_n(&value, __ATOMIC_RELAXED) == 1); }

int main(void) { RUN_THREADS(read_plainly, read_atomically); }
