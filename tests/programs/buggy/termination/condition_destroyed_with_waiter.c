// glibc's pthread_cond_destroy never returns here, as for a static std::condition_variable on which
// a detached thread waits at exit. After a spurious wakeup, the thread may not be waiting.
// outcomes: pass crash
#include "test_threads.h"

pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
pthread_cond_t work_available = PTHREAD_COND_INITIALIZER;
pthread_cond_t became_idle = PTHREAD_COND_INITIALIZER;
bool is_idle;

static void wait_for_work(void) {
  pthread_mutex_lock(&mutex);
  is_idle = true;
  pthread_cond_signal(&became_idle);
  while (true) pthread_cond_wait(&work_available, &mutex);
}

int main(void) {
  pthread_mutex_lock(&mutex);
  pthread_detach(start_thread(wait_for_work));
  while (!is_idle) pthread_cond_wait(&became_idle, &mutex);
  pthread_mutex_unlock(&mutex);
  pthread_cond_destroy(&work_available);  // finding
}
