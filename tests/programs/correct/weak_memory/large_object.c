// An atomic of three words has stale reads, and each returns a whole value.
// flags: -latomic
// results: 0 6 9
#include "test_orders.h"

typedef struct {
  long first, second, third;
} Triple;

static _Atomic Triple triple;
static int flag, result = 9;

static void write_triple(void) {
  const Triple value = {1, 2, 3};
  atomic_store_explicit(&triple, value, memory_order_release);
  STORE(flag, 1, RELAXED);
}

static void read_triple(void) {
  if (!LOAD(flag, RELAXED)) return;
  const Triple value = atomic_load_explicit(&triple, memory_order_acquire);
  result = value.first + value.second + value.third;
}

int main(void) {
  RUN_THREADS(write_triple, read_triple);
  return report_result(result);
}
