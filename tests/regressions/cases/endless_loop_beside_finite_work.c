// The scan takes microseconds and has 5 s, so the test is correct. The endless loop of the
// load generator takes the root's control schedule to its step limit. -DCONTROL omits that thread.
#include <assert.h>
#include <pthread.h>
#include <stdatomic.h>
#include <unistd.h>

enum { kRowCount = 50000 };
static atomic_bool should_stop;
static atomic_long request_count;
static long scanned_count;

static void* scan_rows(void* unused) {
  while (scanned_count < kRowCount && !should_stop) ++scanned_count;
  return unused;
}

static void* generate_load(void* unused) {
#ifndef CONTROL
  while (!should_stop) ++request_count;
#endif
  return unused;
}

int main(void) {
  pthread_t scanner, generator;
  pthread_create(&scanner, NULL, scan_rows, NULL);
  pthread_create(&generator, NULL, generate_load, NULL);
  sleep(5);
  should_stop = 1;
  pthread_join(scanner, NULL);
  pthread_join(generator, NULL);
  assert(scanned_count == kRowCount);
}
