// The thread detaches itself, and main joins it.
#include <assert.h>
#include <pthread.h>
#include <sched.h>

static void* detach_thread(void* unused) {
#ifndef FIXED
  pthread_detach(pthread_self());
#endif
  return unused;
}

int main(void) {
  pthread_t thread;
  pthread_create(&thread, NULL, detach_thread, NULL);
#ifdef CONTROL
  sched_yield();
#endif
  const int error = pthread_join(thread, NULL);
  assert(error == 0);
}
