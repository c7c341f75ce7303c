// A weak compare-exchange of an object that is no word may fail spuriously too.
// flags: -latomic
// outcomes: pass assertion
// minimum_preemptions: 1
#include "test_threads.h"

typedef struct {
  long words[3];
} Triple;

static _Atomic Triple triple;

static void replace_triple(void) {
  Triple expected = {{0, 0, 0}};
  assert(atomic_compare_exchange_strong(&triple, &expected, expected));
  assert(atomic_compare_exchange_weak(&triple, &expected, expected));  // finding
}

int main(void) { RUN_THREADS(replace_triple); }
