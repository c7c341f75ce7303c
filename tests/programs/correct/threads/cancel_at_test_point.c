// A cancellation request arrives before or after pthread_testcancel.
// results: 0 1
#include "test_result.h"
#include "test_threads.h"

static void test_cancellation(void) { pthread_testcancel(); }

int main(void) {
  void* result;
  const pthread_t thread = start_thread(test_cancellation);
  pthread_cancel(thread);
  pthread_join(thread, &result);
  return report_result(result == PTHREAD_CANCELED);
}
