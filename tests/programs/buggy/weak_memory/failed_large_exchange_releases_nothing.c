// A failed compare-exchange of a large object is a load, whatever its success order.
// flags: -latomic
// outcomes: pass data_race
#include "test_orders.h"

typedef struct {
  long words[3];
} Triple;

static _Atomic Triple triple;
static int flag;
int data, data_copy;

static void write_data(void) {
  Triple expected = {{1, 2, 3}};
  data = 1;  // finding
  atomic_compare_exchange_strong(&triple, &expected, expected);
  STORE(flag, 1, RELAXED);
}

static void read_data(void) {
  if (!LOAD(flag, RELAXED)) return;
  const Triple value = atomic_load(&triple);
  data_copy = data + value.words[0];  // finding
}

int main(void) { RUN_THREADS(write_data, read_data); }
