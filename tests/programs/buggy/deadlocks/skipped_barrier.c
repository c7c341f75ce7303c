// One thread skips the barrier on some schedules.
// outcomes: pass deadlock
#include "test_threads.h"

static pthread_barrier_t barrier;
static atomic_bool has_work;

static void publish_work(void) {
  has_work = true;
  pthread_barrier_wait(&barrier);
}

static void process_work(void) {
  if (has_work) pthread_barrier_wait(&barrier);
}

int main(void) {
  pthread_barrier_init(&barrier, NULL, 2);
  RUN_THREADS(publish_work, process_work);
}
