// A correct program: a running process has resident pages. With FIXED, it checks only the result
// code.
#include <assert.h>
#include <pthread.h>
#include <sys/resource.h>

static void* check_usage(void* argument) {
  struct rusage usage;
  assert(getrusage(RUSAGE_SELF, &usage) == 0);
#ifndef FIXED
  assert(usage.ru_maxrss > 0);
#endif
  return argument;
}

int main(void) {
  pthread_t thread;
  pthread_create(&thread, NULL, check_usage, NULL);
  pthread_join(thread, NULL);
}
