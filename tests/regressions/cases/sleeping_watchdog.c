// The work takes well under a second, and main cancels it after 5 s. The test is correct.
#include <assert.h>
#include <pthread.h>
#include <stdatomic.h>
#include <unistd.h>

#ifndef ROW_COUNT
#define ROW_COUNT 17000000
#endif

static atomic_bool is_cancelled;
static long scanned_count;

static void* scan_rows(void* unused) {
  while (scanned_count < ROW_COUNT && !is_cancelled) ++scanned_count;
  return unused;
}

int main(void) {
  pthread_t scanner;
  pthread_create(&scanner, NULL, scan_rows, NULL);
  sleep(5);
  is_cancelled = 1;
  pthread_join(scanner, NULL);
  assert(scanned_count == ROW_COUNT);
}
