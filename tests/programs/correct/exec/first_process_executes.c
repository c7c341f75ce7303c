// The first process starts again, and then has threads. Its earlier blocks are no leak.
// results: 1 2
#include <assert.h>
#include <stdlib.h>
#include <unistd.h>

#include "test_result.h"
#include "test_threads.h"

static atomic_int value;
static void* volatile block;
static void store_one(void) { value = 1; }
static void store_two(void) { value = 2; }

int main(int argument_count, char** arguments) {
  assert(value == 0 && block == NULL);
  assert(access("/proc/self/exe", X_OK) == 0);
  block = malloc(8);
  RUN_THREADS(store_one, store_two);
  if (argument_count == 1) execl(arguments[0], arguments[0], "again", NULL);
  assert(argument_count == 2);
  return report_result(value);
}
