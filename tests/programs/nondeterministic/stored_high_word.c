// Only the high half of a 16-byte value differs between processes, and no step reads it.
#include "test_entropy.h"
#include "test_threads.h"

unsigned __int128 value;

static void do_nothing(void) {}

int main(void) {
  const unsigned __int128 bits = read_entropy();
  __atomic_store_n(&value, bits << 64, __ATOMIC_SEQ_CST);
  RUN_THREADS(do_nothing, do_nothing);
}
