// Only a schedule with a preemption makes a call that is not modelled.
// cause: inotify_init
#include <sys/inotify.h>

#include "test_threads.h"

static atomic_bool is_ready;

static void set_ready(void) { is_ready = true; }

int main(void) {
  start_thread(set_ready);
  if (is_ready) inotify_init();
}
