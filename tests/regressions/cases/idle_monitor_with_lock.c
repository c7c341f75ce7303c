// Buggy. Usage: MODE. A yielding monitor locks (l), stores (s) or does nothing (n) before its
// check.
#include <assert.h>
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>
#include <unistd.h>

static atomic_int should_stop, has_leader = 1, is_alive = 1;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
int mode;
static void* run_monitor(void* unused) {
  while (!should_stop) {
    sched_yield();
    if (mode == 'l') {
      pthread_mutex_lock(&mutex);
      pthread_mutex_unlock(&mutex);
    }
    if (mode == 's') is_alive = 1;
    if (has_leader) assert(has_leader);
  }
  return unused;
}
int main(int argc, char** argv) {
  mode = argv[1][0];
  pthread_t thread;
  pthread_create(&thread, 0, run_monitor, 0);
  for (int i = 0; i < 4; ++i) usleep(100000);
  has_leader = 0;
  should_stop = 1;
  pthread_join(thread, 0);
}
