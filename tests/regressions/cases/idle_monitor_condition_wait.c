// Buggy. Usage: HAS_COUNTER. The consumer locks the mutex by its return from pthread_cond_wait.
#include <assert.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <unistd.h>

static atomic_int should_stop, is_closed;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t condition = PTHREAD_COND_INITIALIZER;
int queue_size = 1, has_counter;
volatile int poll_count;
static int get_size(void) {
  pthread_mutex_lock(&mutex);
  int size = queue_size;
  pthread_mutex_unlock(&mutex);
  return size;
}
static void* run_monitor(void* unused) {
  while (!should_stop) {
    if (get_size()) assert(get_size());
    if (has_counter) ++poll_count;
    usleep(17000);
  }
  return unused;
}
static void* run_closer(void* unused) {
  get_size();
  for (int i = 0; i < 5; ++i) {
    struct epoll_event event;
    epoll_wait(epoll_create1(0), &event, 1, 2000);
  }
  is_closed = 1;
  pthread_cond_signal(&condition);
  return unused;
}
int main(int argc, char** argv) {
  has_counter = atoi(argv[1]);
  pthread_t monitor, closer;
  pthread_mutex_lock(&mutex);
  pthread_create(&monitor, 0, run_monitor, 0);
  pthread_create(&closer, 0, run_closer, 0);
  while (!is_closed) pthread_cond_wait(&condition, &mutex);
  queue_size = 0;
  pthread_mutex_unlock(&mutex);
  should_stop = 1;
  pthread_join(monitor, 0);
  pthread_join(closer, 0);
}
