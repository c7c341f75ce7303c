// Threads create threads.
// bound: 1
// results: 1 2
#include "test_result.h"
#include "test_threads.h"

static atomic_int last_writer;

static void store_one(void) { last_writer = 1; }

static void store_two(void) { last_writer = 2; }

static void create_first(void) { RUN_THREADS(store_one); }

static void create_second(void) { RUN_THREADS(store_two); }

int main(void) {
  RUN_THREADS(create_first, create_second);
  return report_result(last_writer);
}
