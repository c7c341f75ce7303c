// select and poll without descriptors are sleeps.
#include <poll.h>
#include <sys/select.h>

#include "test_threads.h"

static atomic_bool is_ready;

static void wait_until_ready(void) {
  while (!is_ready) select(0, NULL, NULL, NULL, &(struct timeval){.tv_sec = 3600});
}

static void set_ready(void) {
  poll(NULL, 0, 3600000);
  is_ready = true;
}

int main(void) { RUN_THREADS(wait_until_ready, set_ready); }
