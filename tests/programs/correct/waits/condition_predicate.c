// A wait in a predicate loop tolerates spurious wakeups.
// settings: max_spurious_events = 1
#include "test_threads.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t condition = PTHREAD_COND_INITIALIZER;
static bool is_ready;
static int payload;

static void consume_payload(void) {
  pthread_mutex_lock(&mutex);
  while (!is_ready) pthread_cond_wait(&condition, &mutex);
  pthread_mutex_unlock(&mutex);
  assert(payload == 1);
}

static void produce_payload(void) {
  payload = 1;
  pthread_mutex_lock(&mutex);
  is_ready = true;
  pthread_mutex_unlock(&mutex);
  pthread_cond_signal(&condition);
}

int main(void) { RUN_THREADS(consume_payload, produce_payload); }
