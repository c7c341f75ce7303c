// The checker fails if it runs in one late iteration of a finite loop, which takes one
// preemption. It ends the process, so that each schedule is short. -DITERATION_COUNT=1000 is the
// control. -DFIXED omits the check.
#include <assert.h>
#include <pthread.h>
#include <stdatomic.h>
#include <unistd.h>

#ifndef ITERATION_COUNT
#define ITERATION_COUNT 100000
#endif

static atomic_int count;

static void* check_count(void* unused) {
  (void)unused;
#ifndef FIXED
  assert(count != ITERATION_COUNT - 100);
#endif
  _exit(0);
}

int main(void) {
  pthread_t checker;
  pthread_create(&checker, NULL, check_count, NULL);
  for (int index = 0; index < ITERATION_COUNT; ++index) ++count;
  pthread_join(checker, NULL);
}
