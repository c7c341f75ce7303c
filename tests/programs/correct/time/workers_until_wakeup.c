// Workers that loop until main wakes do some work, although each may be interrupted with the lock.
// bound: 0
#include <unistd.h>

#include "test_threads.h"

static atomic_bool should_stop;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
long total_count;

static void count_iterations(void) {
  int count = 0;
  for (; !should_stop; ++count) {
    pthread_mutex_lock(&mutex);
    ++total_count;
    pthread_mutex_unlock(&mutex);
  }
  assert(count >= 100);
}

static void stop_workers(void) {
  usleep(100000);
  should_stop = true;
}

int main(void) {
  const pthread_t threads[] = {start_thread(count_iterations), start_thread(count_iterations)};
  stop_workers();
  join_thread(threads[0]);
  join_thread(threads[1]);
}
