// The process exits with code 0 after its last thread when main calls pthread_exit.
// results: 2
#include "test_result.h"
#include "test_threads.h"

static atomic_int counter;

static void increment_counter(void) { atomic_fetch_add(&counter, 1); }

static void report_counter(void) { _Exit(report_result(counter)); }

int main(void) {
  atexit(report_counter);
  start_thread(increment_counter);
  start_thread(increment_counter);
  pthread_exit(NULL);
}
