// A bounded loop of loads is not a spin: the store can follow any number of them.
// results: 0 1 2 3 4 5 6 7 8
#include "test_result.h"
#include "test_threads.h"

static atomic_bool is_ready;
static int load_count;

static void poll_flag(void) {
  int count = 0;
  while (count < 8 && !is_ready) ++count;
  load_count = count;
}

static void set_ready(void) { is_ready = true; }

int main(void) {
  RUN_THREADS(poll_flag, set_ready);
  return report_result(load_count);
}
