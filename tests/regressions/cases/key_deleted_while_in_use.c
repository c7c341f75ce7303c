// Main deletes the key once the worker reports that it is done, but the worker still uses the key.
#include <assert.h>
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>

static pthread_key_t record_key;
static atomic_int is_done;

static void* use_record(void* record) {
  pthread_setspecific(record_key, record);
  is_done = 1;
#ifdef CONTROL
  sched_yield();
#endif
  assert(pthread_getspecific(record_key) == record);
  return NULL;
}

int main(void) {
  static int record;
  pthread_key_create(&record_key, NULL);
  pthread_t worker;
  pthread_create(&worker, NULL, use_record, &record);
  while (!is_done) {
  }
#ifndef FIXED
  pthread_key_delete(record_key);
#endif
  pthread_join(worker, NULL);
}
