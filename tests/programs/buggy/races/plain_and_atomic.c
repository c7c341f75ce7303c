// A plain read races with an atomic write.
// outcomes: data_race
#include "test_threads.h"

int value, observed;

static void write_atomically(void) {
  __atomic_store_n(&value, 1, __ATOMIC_SEQ_CST);  // finding
}

static void read_plainly(void) {
  observed = value;  // finding
}

int main(void) { RUN_THREADS(write_atomically, read_plainly); }
