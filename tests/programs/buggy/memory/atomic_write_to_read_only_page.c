// outcomes: pass crash
// Neither operation changes the value, but both instructions need write permission.
#include <sys/mman.h>

#include "test_threads.h"

static _Atomic int* sealed_word;
static _Atomic int phase;

static void access_sealed_word(void) {
  const int current_phase = phase;
  int expected = 1;
  if (current_phase == 1) *sealed_word = 0;                                           // finding
  if (current_phase == 2) atomic_compare_exchange_strong(sealed_word, &expected, 2);  // finding
}

static void advance_phases(void) {
  phase = 1;
  phase = 2;
}

int main(void) {
  sealed_word = mmap(NULL, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  RUN_THREADS(access_sealed_word, advance_phases);
}
