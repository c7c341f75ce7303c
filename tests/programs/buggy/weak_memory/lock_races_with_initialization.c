// Locking a mutex does not order the lock operation itself after the initialization.
// outcomes: pass data_race
// minimum_preemptions: 0
#include "test_orders.h"

static pthread_mutex_t mutex;
static int is_ready;

static void create_mutex(void) {
  pthread_mutex_init(&mutex, NULL);  // finding
  pthread_mutex_lock(&mutex);
  pthread_mutex_unlock(&mutex);
  STORE(is_ready, 1, RELAXED);
}

static void use_mutex(void) {
  if (!LOAD(is_ready, RELAXED)) return;
  pthread_mutex_lock(&mutex);  // finding
  pthread_mutex_unlock(&mutex);
}

int main(void) { RUN_THREADS(create_mutex, use_mutex); }
