// The order of two threads is recorded only in the clock.
// results: 0 1
#include <time.h>
#include <unistd.h>

#include "test_result.h"
#include "test_threads.h"

static time_t observed;

static void sleep_one_hour(void) { sleep(3600); }

static void read_clock(void) { observed = time(NULL); }

int main(void) {
  const time_t start = time(NULL);
  RUN_THREADS(sleep_one_hour, read_clock);
  return report_result(observed - start >= 3600);
}
