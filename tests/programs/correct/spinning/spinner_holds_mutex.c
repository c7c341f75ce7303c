// The poller's state first repeats while it holds the mutex. Main's timeouts keep a thread enabled.
// bound: 1
// settings: max_steps = 5000
#include "test_deadline.h"
#include "test_threads.h"

pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
bool is_set;

static void poll_flag(void) {
  pthread_mutex_lock(&mutex);
  while (!is_set) {
    pthread_mutex_unlock(&mutex);
    pthread_mutex_lock(&mutex);
  }
  pthread_mutex_unlock(&mutex);
}

int main(void) {
  const pthread_t thread = start_thread(poll_flag);
  while (pthread_mutex_timedlock(&mutex, get_deadline(CLOCK_REALTIME)) != 0) {
  }
  is_set = true;
  pthread_mutex_unlock(&mutex);
  join_thread(thread);
}
