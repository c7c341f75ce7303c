// A loop of timed waits ends, because a timeout counts as a yield.
#include "test_deadline.h"
#include "test_threads.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t condition = PTHREAD_COND_INITIALIZER;
static bool is_ready;

static void wait_until_ready(void) {
  pthread_mutex_lock(&mutex);
  while (!is_ready) pthread_cond_timedwait(&condition, &mutex, get_deadline(CLOCK_REALTIME));
  pthread_mutex_unlock(&mutex);
}

static void set_ready(void) {
  pthread_mutex_lock(&mutex);
  is_ready = true;
  pthread_mutex_unlock(&mutex);
}

int main(void) { RUN_THREADS(wait_until_ready, set_ready); }
