// outcomes: data_race
// Only the bytes of the atomic that are in the second cache line race.
#include "test_threads.h"

static _Alignas(64) char bytes[128];
static int* volatile counter = (int*)(bytes + 62);

static void increment_counter(void) {
  __atomic_fetch_add(counter, 1, __ATOMIC_SEQ_CST);  // finding
}

static void write_byte(void) {
  bytes[65] = 1;  // finding
}

int main(void) { RUN_THREADS(increment_counter, write_byte); }
