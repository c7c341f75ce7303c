// A read-write spin lock. A reader increments reader_count, and undoes that if a writer is present.
#include <assert.h>
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>

#ifndef READER_COUNT
#define READER_COUNT 2
#endif
#ifndef BACK_OFF
#define BACK_OFF
#endif

static atomic_int reader_count, has_writer;
static int term;

static void* read_term(void* unused) {
  for (;;) {
    ++reader_count;
    if (!has_writer) break;
    --reader_count;
    BACK_OFF;
#ifdef FIXED
    while (has_writer) {
    }
#endif
  }
  assert(term <= 1);
  --reader_count;
  return unused;
}

int main(void) {
  pthread_t readers[READER_COUNT];
  for (int index = 0; index < READER_COUNT; ++index)
    pthread_create(&readers[index], NULL, read_term, NULL);
  has_writer = 1;
  while (reader_count != 0) BACK_OFF;
  ++term;
  has_writer = 0;
  for (int index = 0; index < READER_COUNT; ++index) pthread_join(readers[index], NULL);
}
