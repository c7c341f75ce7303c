// The loop assumes one expiration per read of a 10 ms timerfd. A stall of 10 ms breaks that.
// CONTROL adds a clock reading.
#include <assert.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <sys/timerfd.h>
#include <unistd.h>
static atomic_int append_count;
static void* append_entries(void* argument) {
  ++append_count;
  ++append_count;
  return argument;
}
int main(void) {
  const int timer = timerfd_create(CLOCK_MONOTONIC, 0);
  timerfd_settime(timer, 0, &(struct itimerspec){{0, 10000000}, {0, 10000000}}, NULL);
  pthread_t writer;
  pthread_create(&writer, NULL, append_entries, NULL);
  for (int tick = 0; tick < 2; ++tick) {
#ifdef CONTROL
    clock_gettime(CLOCK_MONOTONIC, &(struct timespec){0});
#endif
    uint64_t expiration_count;
    read(timer, &expiration_count, sizeof expiration_count);
    assert(expiration_count == 1);
  }
  pthread_join(writer, NULL);
}
