// Buggy: the waiter can miss the pulse. Usage: TICK_COUNT.
#include <assert.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <unistd.h>

static atomic_int should_stop, request, has_seen;
static void* run_waiter(void* unused) {
  while (!request)
    if (should_stop) return unused;
  has_seen = 1;
  return unused;
}
int main(int argc, char** argv) {
  int fd = epoll_create1(0);
  pthread_t thread;
  pthread_create(&thread, 0, run_waiter, 0);
  for (int i = 0; i < atoi(argv[1]); ++i) {
    request = 0;
    struct epoll_event event;
    epoll_wait(fd, &event, 1, 2000);
  }
  request = 1;
  request = 0;
  should_stop = 1;
  pthread_join(thread, 0);
  assert(has_seen);
}
