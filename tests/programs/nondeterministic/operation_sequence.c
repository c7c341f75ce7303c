// The kinds of the operations differ between processes.
#include "test_entropy.h"
#include "test_threads.h"

atomic_int value;

static void do_nothing(void) {}

int main(void) {
  const unsigned bits = read_entropy();
  RUN_THREADS(do_nothing, do_nothing);
  for (int index = 0; index < 32; ++index) {
    if (bits >> index & 1) {
      atomic_store(&value, 0);
    } else {
      atomic_load(&value);
    }
  }
}
