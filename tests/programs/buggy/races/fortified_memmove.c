// The checked variants that _FORTIFY_SOURCE selects are covered.
// flags: -O2 -D_FORTIFY_SOURCE=2
// outcomes: data_race
#include <string.h>

#include "test_threads.h"

char bytes[256];
volatile size_t size = 100;

static void move_bytes(void) { memmove(bytes + 1, bytes, size); }

int main(void) { RUN_THREADS(move_bytes, move_bytes); }
