// pthread_tryjoin_np finds the thread running or ended.
// results: 0 1
#include <errno.h>

#include "test_result.h"
#include "test_threads.h"

static void do_nothing(void) {}

int main(void) {
  const pthread_t thread = start_thread(do_nothing);
  const bool is_busy = pthread_tryjoin_np(thread, NULL) == EBUSY;
  if (is_busy) join_thread(thread);
  return report_result(is_busy);
}
