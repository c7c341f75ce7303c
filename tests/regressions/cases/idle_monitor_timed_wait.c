// Buggy. The consumer locks the mutex by a timeout of its wait, or with -DCANCEL by a cancellation.
#include <errno.h>
#include <unistd.h>

#include "test_threads.h"

static atomic_int should_stop, is_closed;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t condition = PTHREAD_COND_INITIALIZER;
static int queue_size = 1;

static int get_size(void) {
  pthread_mutex_lock(&mutex);
  const int size = queue_size;
  pthread_mutex_unlock(&mutex);
  return size;
}

static void run_monitor(void) {
  while (!should_stop) {
#ifdef FIXED
    get_size();
#else
    if (get_size() != 0) assert(get_size() != 0);
#endif
    usleep(17000);
  }
}

static void drain_queue(void* unused) {
  if (is_closed) queue_size = 0;
  pthread_mutex_unlock(&mutex);
}

static void run_consumer(void) {
  const struct timespec deadline = {.tv_sec = time(NULL) + 60};
  pthread_mutex_lock(&mutex);
  pthread_cleanup_push(drain_queue, NULL);
  while (pthread_cond_timedwait(&condition, &mutex, &deadline) != ETIMEDOUT) continue;
  pthread_cleanup_pop(1);
}

int main(void) {
  const pthread_t monitor = start_thread(run_monitor);
  const pthread_t consumer = start_thread(run_consumer);
  for (int index = 0; index < 5; ++index) sleep(2);
  is_closed = 1;
#ifdef CANCEL
  pthread_cancel(consumer);
#endif
  join_thread(consumer);
  should_stop = 1;
  join_thread(monitor);
}
