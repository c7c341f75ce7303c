// liburcu synchronizes in inline assembly inside an uninstrumented library.
// flags: -lurcu-bp
// cause: liburcu
#include <urcu/urcu-bp.h>

#include "test_threads.h"

static int* pointer;

static void read_value(void) {
  urcu_bp_read_lock();
  assert(*rcu_dereference(pointer) == 0);
  urcu_bp_read_unlock();
}

static void replace_value(void) {
  int* old_value = rcu_xchg_pointer(&pointer, calloc(1, sizeof(int)));
  urcu_bp_synchronize_rcu();
  free(old_value);
}

int main(void) {
  pointer = calloc(1, sizeof(int));
  RUN_THREADS(read_value, replace_value);
}
