// A timed join succeeds or times out.
// results: 0 1
#include <errno.h>

#include "test_deadline.h"
#include "test_result.h"
#include "test_threads.h"

static void do_nothing(void) {}

int main(void) {
  const pthread_t thread = start_thread(do_nothing);
  return report_result(pthread_timedjoin_np(thread, NULL, get_deadline(CLOCK_REALTIME)) ==
                       ETIMEDOUT);
}
