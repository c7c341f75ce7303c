// A thread is created with SCHED_FIFO and changes its priority. The program is correct.
#include <assert.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
static void* raise_priority(void* unused) {
  const struct sched_param parameters = {.sched_priority = 20};
#ifdef FIXED
  assert(sched_setscheduler(0, SCHED_FIFO, &parameters) == 0);
#endif
  assert(sched_setparam(0, &parameters) == 0);
  return unused;
}
int main(void) {
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setinheritsched(&attributes, PTHREAD_EXPLICIT_SCHED);
  pthread_attr_setschedpolicy(&attributes, SCHED_FIFO);
  pthread_attr_setschedparam(&attributes, &(struct sched_param){.sched_priority = 10});
  pthread_t thread;
  if (pthread_create(&thread, &attributes, raise_priority, NULL) == EPERM)
    return puts("skipped") < 0;
  pthread_join(thread, NULL);
}
