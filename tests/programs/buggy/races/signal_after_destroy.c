// A signal that follows the unlock races with the waiter's pthread_cond_destroy. If it also follows
// that call, it uses a destroyed object, which is a crash.
// outcomes: data_race crash
#include "test_threads.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t condition = PTHREAD_COND_INITIALIZER;
static bool is_ready;

static void set_ready(void) {
  pthread_mutex_lock(&mutex);
  is_ready = true;
  pthread_mutex_unlock(&mutex);
  pthread_cond_signal(&condition);  // finding
}

int main(void) {
  const pthread_t thread = start_thread(set_ready);
  pthread_mutex_lock(&mutex);
  while (!is_ready) pthread_cond_wait(&condition, &mutex);
  pthread_mutex_unlock(&mutex);
  pthread_cond_destroy(&condition);  // finding
  join_thread(thread);
}
