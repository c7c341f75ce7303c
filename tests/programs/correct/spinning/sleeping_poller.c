// A polling loop with one-hour sleeps costs no wall time.
#include <unistd.h>

#include "test_threads.h"

static atomic_bool is_ready;

static void wait_until_ready(void) {
  while (!is_ready) sleep(3600);
}

static void set_ready(void) {
  sleep(7200);
  is_ready = true;
}

int main(void) { RUN_THREADS(wait_until_ready, set_ready); }
