// By default the new table has the old one's address, which hides the reader's stale pointer.
// outcomes: pass use_after_free
// bound: 1
// minimum_preemptions: 1
#include <semaphore.h>

#include "test_threads.h"

int* volatile table;
int* volatile cached_table;
atomic_bool is_replacing;
sem_t replaced;

static void read_table(void) {
  sem_wait(&replaced);
  assert(*cached_table == 0);  // finding
}

int main(void) {
  sem_init(&replaced, 0, 0);
  cached_table = table = calloc(4, sizeof(int));
  const pthread_t reader = start_thread(read_table);
  is_replacing = true;
  free(table);  // finding
  table = calloc(4, sizeof(int));
  sem_post(&replaced);
  join_thread(reader);
}
