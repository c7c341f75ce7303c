// A sleep advances virtual time by at least its duration.
#include <time.h>

#include "test_threads.h"

static void check_sleep(void) {
  const time_t start = time(NULL);
  assert(nanosleep(&(struct timespec){.tv_sec = 86400}, NULL) == 0);
  assert(time(NULL) - start >= 86400);
}

int main(void) { RUN_THREADS(check_sleep, check_sleep); }
