// Threads that are detached by attribute or by pthread_detach are scheduled.
// results: 0 1 2
#include "test_result.h"
#include "test_threads.h"

static atomic_int counter;

static void* increment_counter(void* argument) {
  atomic_fetch_add(&counter, 1);
  return argument;
}

int main(void) {
  pthread_t thread;
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setdetachstate(&attributes, PTHREAD_CREATE_DETACHED);
  pthread_create(&thread, &attributes, increment_counter, NULL);
  pthread_create(&thread, NULL, increment_counter, NULL);
  assert(pthread_detach(thread) == 0);
  return report_result(counter);
}
