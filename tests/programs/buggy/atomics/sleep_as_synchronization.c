// A sleep does not guarantee that another thread has run.
// outcomes: pass assertion
#include <unistd.h>

#include "test_threads.h"

static atomic_bool is_ready;

static void set_ready(void) { is_ready = true; }

int main(void) {
  start_thread(set_ready);
  sleep(1);
  assert(is_ready);  // finding
}
