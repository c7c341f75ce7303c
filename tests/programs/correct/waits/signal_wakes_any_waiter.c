// With the order of waiting fixed, a signal wakes each of three waiters without a preemption.
// bound: 0
// results: 1 2 3
#include "test_result.h"
#include "test_threads.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t condition = PTHREAD_COND_INITIALIZER;
static pthread_cond_t progress = PTHREAD_COND_INITIALIZER;
static int waiter_count, woken_index;

static void wait_for_signal(void) {
  pthread_mutex_lock(&mutex);
  const int index = ++waiter_count;
  pthread_cond_signal(&progress);
  pthread_cond_wait(&condition, &mutex);
  assert(woken_index == 0);
  woken_index = index;
  pthread_cond_signal(&progress);
  pthread_mutex_unlock(&mutex);
}

int main(void) {
  pthread_mutex_lock(&mutex);
  while (waiter_count < 3) {
    start_thread(wait_for_signal);
    pthread_cond_wait(&progress, &mutex);
  }
  pthread_cond_signal(&condition);
  pthread_cond_wait(&progress, &mutex);
  return report_result(woken_index);
}
